"""Several partitions' leaders and the executors that they share, on a virtual clock.

Leaders, the dealer, executors and routers are the production code. Each log has one copy, since the
other schedules cover replication, so an election makes a new leader on a copy of the log. Messages
are delayed, and links fall silent or close. No server may ever get more requests than its slots.
"""

import copy
import itertools
from collections import Counter, deque
from random import Random

from keelhaul.config.schema import Model
from keelhaul.consensus.membership import Membership
from keelhaul.consensus.outbox import Gained
from keelhaul.consensus.replay import founding_batch
from keelhaul.consensus.replica import Replica
from keelhaul.executor.executor import Executor
from keelhaul.gateway.naming import new_job_id
from keelhaul.jobs.affinity import affinity
from keelhaul.jobs.packing import pack_request
from keelhaul.jobs.records import Accepted
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.leader.leader import Leader
from keelhaul.leader.protocol import Profile
from keelhaul.leader.roster import ROSTER, Roster
from keelhaul.routing import create_router
from keelhaul.routing.interface import Close, Completion, Failure, Fault, Probe, Send
from keelhaul.telemetry.counters import Counters
from simulation.checks import require

TICK_S = 0.05
# In ticks: how often a process reads the documents, and how often its executor is ticked.
_POLL, _EXECUTOR_TICK = 5, 2
SLOTS = 4
MODEL = Model("only", tuple(f"http://s{number}" for number in range(6)), slots=SLOTS)


def _raise(error):
    raise error


class Node:
    """One term of one partition's leader."""

    def __init__(self, pool, partition, replica):
        self.partition, self.replica, self.term = partition, replica, next(pool.numbers)
        self.name, self.is_deposed = f"node {self.term}", False
        self.leader = Leader(
            replica, partition, pool.partitions, Counters(), on_bug=_raise, learned=bytes
        )
        executors, lead = self.leader.executors, self.leader.executors.lead
        executors.lead = lambda now, _, **options: lead(now, self.term, **options)
        executors.configure([pool.model])

    def work(self, now):
        """Returns its orders. A deposed leader's writes reach no majority."""
        while True:
            ready = self.replica.ready(now, may_beat=True, may_write=not self.is_deposed)
            for event in ready.events:
                self.leader.handle(now, event)
            if ready.write is None:
                return self.leader.take_orders(now)
            self.replica.synced(now, ready.write)


class Link:
    def __init__(self, pool, node, process):
        self.node, self.process, self.number = node, process, -next(pool.numbers)
        self.orders, self.notices = deque(), deque()
        node.leader.executors.connected(self.number)


class Process:
    def __init__(self, pool, name):
        self.name, profile = name, Profile(name, 0, is_runner=True)
        random = Random(pool.random.getrandbits(32))
        self.executor = Executor(pool.now, profile, create_router, random, on_bug=_raise)
        self.executor.configure(pool.now, [pool.model])
        for partition in range(pool.partitions):
            assert self.executor.attachments[partition].node is None
        # When each open request will end. This is the servers' record, and not the executor's.
        self.ends_at = {}


class Pool:
    def __init__(self, seed, *, partitions=3, processes=4, model=MODEL):
        self.random, self.numbers, self.partitions = Random(seed), itertools.count(1), partitions
        self.now, self._ticks = 0.0, 0
        # Unfinished jobs are kept up to this many in each of these partitions.
        self.backlog, self.busy_partitions = 12, range(partitions)
        self.step_s, self.model, self.dead_servers = 1.5, model, set()
        # The names of nodes and processes: pairs whose link is silent, and pairs that have none.
        self.silent, self.closed = set(), set()
        # The processes that cannot read the first partition's documents.
        self.deaf = set()
        self.started = Counter()
        self.leaders, self.deposed, self.links = [], [], {}
        for partition in range(partitions):
            replica = Replica(Membership.founding("a"), 0, 1, archived={}, random=Random(0))
            replica.load(self.now, [founding_batch(1)], "clock")
            replica.start()
            self.leaders.append(Node(self, partition, replica))
        self.logs = [node.replica for node in self.leaders]
        self.processes = [Process(self, f"runner {number}") for number in range(processes)]

    @property
    def roster_document(self):
        return self.logs[0].shards[0].ledger.documents.get(ROSTER)

    @property
    def unfinished(self):
        return sum(len(log.shards[0].ledger.live) for log in self.logs)

    def running(self):
        return Counter(attempt.server for process in self.processes for attempt in process.ends_at)

    def submit(self, partition, text="Why?", *, steps=3, step=None, deadline_s=600, **options):
        asked = (step or StepRequest(),) * steps
        request = JobRequest(text, asked, deadline_s=deadline_s, **options)
        key_hash, body = self.random.randbytes(16), pack_request(request)
        named = key_hash, new_job_id(key_hash), "t", 0.0
        record = Accepted(*named, body, 900.0, deadline_s, is_background=request.is_background)
        return self.leaders[partition].leader.offer(self.now, 0, record, affinity(request))

    def depose(self, partition, *, runs_on=False):
        """The partition has no leader until `elect`."""
        if (node := self.leaders[partition]) is None:
            return
        self.leaders[partition], self.logs[partition] = None, copy.deepcopy(node.replica)
        if runs_on:
            node.is_deposed = True
            self.deposed.append(node)

    def elect(self, partition):
        self.depose(partition)
        self.leaders[partition] = node = Node(self, partition, self.logs[partition])
        # What the last leader had proposed is committed before the next one serves.
        while (ready := node.replica.ready(self.now, may_write=True)).write is not None:
            node.replica.synced(self.now, ready.write)
        self._dial()
        node.leader.handle(self.now, Gained(0, ""))
        return node

    def restart(self, process):
        self.processes[self.processes.index(process)] = Process(self, process.name)

    def heal(self):
        for faults in self.silent, self.closed, self.deaf, self.deposed:
            faults.clear()
        for partition in range(self.partitions):
            if self.leaders[partition] is None:
                self.elect(partition)

    def run(self, seconds):
        for _ in range(round(seconds / TICK_S)):
            self._ticks += 1
            self.now = self._ticks * TICK_S
            self._dial()
            for link in self.links.values():
                if (link.node.name, link.process.name) not in self.silent:
                    self._deliver(link)
            for node in self._nodes():
                self._tick_node(node)
            for number, process in enumerate(self.processes):
                self._tick_process(process, self._ticks + number)

    def _nodes(self):
        return [*filter(None, self.leaders), *self.deposed]

    def _dial(self):
        wanted = [
            (node, process)
            for node in self._nodes()
            for process in self.processes
            if (node.name, process.name) not in self.closed
        ]
        for node, process in [pair for pair in self.links if pair not in wanted]:
            node.leader.executors.disconnected(self.links.pop((node, process)).number)
            process.executor.disconnected(self.now, node.name, node.partition)
        for pair in wanted:
            if pair not in self.links:
                self.links[pair] = Link(self, *pair)

    def _deliver(self, link):
        """A message takes one tick or two."""
        node, until = link.node, self.now - TICK_S * self.random.choice([0.5, 1.5])
        while link.orders and link.orders[0][0] < until:
            link.process.executor.receive(
                self.now, node.name, link.orders.popleft()[1], node.partition
            )
        while link.notices and link.notices[0][0] < until:
            node.leader.receive(self.now, link.number, link.notices.popleft()[1])

    def _tick_node(self, node):
        leader = node.leader
        node.replica.tick(self.now)
        if (self._ticks + node.term) % _POLL == 0:
            leader.hear_roster(self.roster_document)
        is_busy = node.partition in self.busy_partitions and not node.is_deposed
        if leader.shards and is_busy and len(leader.jobs) < self.backlog:
            self.submit(node.partition)
        if leader.shards:
            leader.tick(self.now, 1000.0)
        links = {link.number: link for link in self.links.values()}
        for connection, orders in node.work(self.now):
            links[connection].orders.append((self.now, orders))
        leader.decided.clear()

    def _tick_process(self, process, ticks):
        executor, now = process.executor, self.now
        if ticks % _POLL == 0 and process.name not in self.deaf:
            executor.hear_roster(now, Roster.of(self.roster_document))
        if ticks % _EXECUTOR_TICK == 0:
            executor.tick(now)
        for attempt, ends_at in list(process.ends_at.items()):
            if attempt.server in self.dead_servers:
                del process.ends_at[attempt]
                executor.failed(now, attempt, Failure(Fault.UNREACHABLE, "Refused."))
                continue
            attempt.first_heard_at, attempt.last_heard_at = attempt.first_heard_at or now, now
            if now >= ends_at and attempt in executor.attempts:
                del process.ends_at[attempt]
                executor.finished(now, attempt, Completion("Because.", "stop", 3))
        while executor.start_next(now):
            pass
        for request in executor.take_requests(now):
            if isinstance(request, Probe):
                executor.probed(now, request, request.server not in self.dead_servers)
            elif isinstance(request, Close):
                process.ends_at.pop(request.attempt, None)
            elif isinstance(request, Send) and (attempt := request.attempt) in executor.attempts:
                process.ends_at[attempt] = now + self.random.expovariate(1 / self.step_s)
                is_within = self.running()[attempt.server] <= self.model.slots
                require(is_within, "no server is overfilled")
                self.started[attempt.task.id, attempt.inputs.id] += not attempt.is_side
        for link in self.links.values():
            node = link.node
            is_followed = executor.attachments[node.partition].node == node.name
            if link.process is process and is_followed:
                link.notices.append((now, executor.take_notices(node.partition)))


def _cause_a_fault(pool, *, has_deaf_processes):
    random = pool.random
    some = random.sample(pool.processes, random.randint(1, 2))
    dealer, cut = pool.leaders[0], random.choice([pool.silent, pool.closed])
    kind = random.choice(["election", "no dealer", "crash", "cut", "cut", "two dealers", "heal"])
    if kind == "election":
        pool.elect(0 if has_deaf_processes else random.randrange(pool.partitions))
    elif kind == "no dealer":
        pool.depose(0)
    elif kind == "crash":
        for process in some:
            pool.restart(process)
    elif kind == "heal" or dealer is None:
        pool.heal()
    elif kind == "cut":
        cut |= {(dealer.name, process.name) for process in some}
        pool.deaf |= {process.name for process in some if has_deaf_processes}
    else:
        pool.depose(0, runs_on=True)
        successor = pool.elect(0)
        pool.run(random.choice([0, 0.5]))
        cut |= {(successor.name, process.name) for process in some}


def run_schedule(seed):
    """A process that hears neither the roster nor a job's leader cannot be stopped from using its
    slots. So in schedules with such processes, only partitions that they hear have jobs.
    """
    pool = Pool(seed)
    if has_deaf_processes := seed % 3 == 0:
        pool.busy_partitions, pool.backlog = range(1, pool.partitions), 18
    pool.run(3)
    for _ in range(6):
        _cause_a_fault(pool, has_deaf_processes=has_deaf_processes)
        pool.run(pool.random.choice([0.1, 0.4, 1.0, 3.0, 6.0]))
    pool.heal()
    pool.backlog, pool.step_s = 0, 0.1
    for _ in range(40):
        if pool.unfinished or pool.running():
            pool.run(1)
    require(not pool.unfinished, "every job ends once the faults do")
    pool.run(3)
    held = sum((Counter(each.executor.assignment.hold.slots) for each in pool.processes), Counter())
    require(held == dict.fromkeys(MODEL.servers, SLOTS), "every slot is dealt again")
    return pool
