"""A leader on a one-node replica and its executors, with a disk and a network that take no time."""

from random import Random

from keelhaul.config.schema import Model
from keelhaul.consensus.membership import Membership
from keelhaul.consensus.outbox import Gained, Lost
from keelhaul.consensus.replay import founding_batch
from keelhaul.consensus.replica import Replica
from keelhaul.executor.executor import Executor
from keelhaul.gateway.naming import new_job_id
from keelhaul.jobs.affinity import affinity
from keelhaul.jobs.history import JobState, history_of
from keelhaul.jobs.packing import pack_request, unpack_request
from keelhaul.jobs.records import Accepted
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.leader.drafts import Addressee, Subscriber
from keelhaul.leader.leader import Leader
from keelhaul.leader.protocol import Profile
from keelhaul.routing import create_router
from keelhaul.routing.interface import Completion, Probe, Send
from keelhaul.telemetry.counters import Counters


def pool(*sizes):
    """A model for each pair of a count of servers and their slots."""
    return [
        Model(f"m{m}", tuple(f"http://m{m}-{s}" for s in range(servers)), slots=slots)
        for m, (servers, slots) in enumerate(sizes)
    ]


class ScriptedPartition:
    def __init__(self, models=None, make_router=create_router):
        self.now, self.models, self.make_router = 0.0, models or pool((4, 4)), make_router
        self.replica = replica = Replica(
            Membership.founding("a"), 0, 1, archived={}, random=Random(0)
        )
        replica.load(self.now, [founding_batch(1)], "clock")
        replica.start()
        self.bugs, self.sent, self.listeners = [], [], []
        # By connection. A paused executor's orders wait for it.
        self.executors, self.paused = {}, {}
        # By connection: orders and notices that are held up, while the executor works on.
        self.late, self.stalled = {}, {}
        # The servers that fail their probes, and those whose probes never end.
        self.dead, self.frozen = set(), set()
        # Pairs of an executor and a server that it cannot reach.
        self.cuts = set()
        self._random = Random(0)
        self._new_leader()
        while not self.leader.shards:
            self.run(0.1)

    def add_executor(self, *, is_runner=True):
        connection = -1 - len(self.executors) - self._random.getrandbits(20)
        self.executors[connection] = executor = Executor(
            self.now,
            Profile(str(connection), 0, is_runner),
            self.make_router,
            Random(connection),
            on_bug=self.bugs.append,
        )
        executor.configure(self.now, self.models)
        self.leader.executors.connected(connection)
        self.run(0.3)
        return executor

    def kill(self, executor):
        del self.executors[connection := self.connection(executor)]
        self.leader.executors.disconnected(connection)
        self.pump()

    def pause(self, executor):
        self.paused[self.connection(executor)] = []

    def resume(self, executor):
        executor.receive(self.now, "node", self.paused.pop(self.connection(executor)))
        self.pump()

    def delay_orders(self, executor):
        self.late[self.connection(executor)] = []

    def deliver_orders(self, executor, count=None):
        """The first `count` of those that were delayed, or all, which also ends the delay."""
        connection = self.connection(executor)
        orders = self.late.pop(connection)
        if count is not None:
            self.late[connection] = orders[count:]
        executor.receive(self.now, "node", orders[:count])
        self.pump()

    def stall_notices(self, executor):
        self.stalled[self.connection(executor)] = []

    def deliver_notices(self, executor):
        connection = self.connection(executor)
        self.leader.receive(self.now, connection, self.stalled.pop(connection))
        self.pump()

    def resign(self):
        self.leader.handle(self.now, Lost(0, ""))
        self.pump()

    def elect(self, cause=""):
        """Another leader, which knows only the log."""
        self._new_leader()
        for connection in self.executors:
            self.leader.executors.connected(connection)
        self.leader.handle(self.now, Gained(0, cause))
        self.pump()

    def record(self, text="Why?", steps=1, tenant="tenant", step=None, **options):
        key_hash = self._random.randbytes(16)
        asked = (step or StepRequest(),) * steps
        request = JobRequest(text, asked, tenant=tenant, **options)
        job_id, body = new_job_id(key_hash), pack_request(request)
        return Accepted(key_hash, job_id, tenant, 0.0, body, is_attended=request.attended)

    def submit(self, *arguments, watcher=None, **options):
        record = self.record(*arguments, **options)
        job = self.leader.offer(self.now, 0, record, affinity(unpack_request(record.body)), watcher)
        self.pump()
        return job

    def watch(self, job):
        self.leader.watch(job, Subscriber(Addressee("node", 0, "node"), 1))

    def state(self, job):
        ledger, key_hash = self.replica.shards[0].ledger, job.record.key_hash
        return JobState.from_history(
            ledger.live.get(key_hash) or history_of(ledger.newest_row[key_hash])
        )

    def answer(self, executor, text="Because.", *, pump=True):
        """Finish every request that the executor has open."""
        for attempt in list(executor.attempts):
            attempt.first_heard_at = attempt.last_heard_at = self.now
            executor.finished(self.now, attempt, Completion(text, "stop", 3))
        if pump:
            self.pump()

    def run(self, seconds, *, answering=False):
        for _ in range(round(seconds / 0.1)):
            self.now += 0.1
            self.replica.tick(self.now)
            self.pump()
            self.leader.tick(self.now, 1000.0)
            for executor in self._awake().values():
                if self.connection(executor) not in self.late:
                    executor.hear_roster(self.now, self.leader.executors.roster)
                executor.tick(self.now)
                if answering:
                    self.answer(executor)
            self.pump()

    def pump(self):
        while any([self._pump_leader(), *(self._pump(*pair) for pair in self._awake().items())]):
            pass

    def _pump_leader(self):
        replica, events = self.replica, []
        while True:
            ready = replica.ready(self.now, may_beat=True, may_write=True)
            events += ready.events
            if ready.write is None:
                break
            replica.synced(self.now, ready.write)
        for event in events:
            for listener in self.leader, *self.listeners:
                listener.handle(self.now, event)
        for connection, orders in (sent := self.leader.take_orders(self.now)):
            if connection in self.paused:
                self.paused[connection] += orders
            elif connection in self.late:
                self.late[connection] += orders
            else:
                self.executors[connection].receive(self.now, "node", orders)
        return bool(events or sent or replica.wants_write)

    def _pump(self, connection, executor):
        while executor.start_next(self.now):
            pass
        for request in (requests := executor.take_requests(self.now)):
            if isinstance(request, Send):
                self.sent.append(request.attempt)
            elif isinstance(request, Probe) and request.server not in self.frozen:
                is_cut = (executor, request.server) in self.cuts
                executor.probed(self.now, request, request.server not in self.dead and not is_cut)
        notices = executor.take_notices()
        if connection in self.stalled:
            self.stalled[connection] += notices
        else:
            self.leader.receive(self.now, connection, notices)
        return bool(requests or notices)

    def _awake(self):
        return {c: executor for c, executor in self.executors.items() if c not in self.paused}

    def connection(self, executor):
        return next(c for c, other in self.executors.items() if other is executor)

    def _new_leader(self):
        self.counters = counters = Counters()
        self.leader = Leader(self.replica, 0, 1, counters, on_bug=self.bugs.append, learned=bytes)
        self.leader.executors.configure(self.models)
