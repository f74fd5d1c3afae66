"""The production path of a request and a job, on simulated parts.

Only the sockets, the archive, the load signal and the model servers are stand-ins.
"""

import asyncio
import itertools
from random import Random
from types import MethodType, SimpleNamespace

import msgspec

from keelhaul.admission.controller import Controller
from keelhaul.config.schema import Model
from keelhaul.eventloop.cpu_queue import CpuQueue
from keelhaul.eventloop.request_context import in_time
from keelhaul.executor.drafting import Follow
from keelhaul.executor.executor import Executor
from keelhaul.gateway.caller import Caller
from keelhaul.gateway.job_path import JobPath
from keelhaul.gateway.sending.draft_feed import DraftFeed
from keelhaul.gateway.serving.condition import Condition
from keelhaul.gateway.serving.parked_wait import ParkedWait
from keelhaul.gateway.unpacking import unpacked
from keelhaul.leader import sizing
from keelhaul.leader.attached import LOCAL
from keelhaul.leader.drafts import Addressee, Drafts
from keelhaul.leader.leader import Leader
from keelhaul.leader.protocol import Notices, Orders, Profile
from keelhaul.peers.calls import Call, CallMessage, Calls
from keelhaul.peers.requests import JobsRequest, ReadArchive
from keelhaul.routing import create_router
from keelhaul.routing.interface import Close, Completion, Failure, Fault, Refusal, Send
from keelhaul.telemetry.counters import Counters
from simulation.billing import BillingCheck
from simulation.event_loop import EventLoop

MODELS = [
    Model("small", ("http://a", "http://b"), slots=4),
    Model("large", ("http://c",), slots=4),
]
# So that this small pool has three executors, as a large one would.
SLOTS_AN_EXECUTOR = sizing, "_SLOTS_AN_EXECUTOR", 4
LATEST_CALL_S = 60.0
_encode = msgspec.msgpack.encode
_decode = msgspec.msgpack.Decoder(CallMessage | Orders | Notices | Drafts).decode
_decode_request = msgspec.msgpack.Decoder(JobsRequest).decode


def _raise(error):
    raise error


async def read_for_a_runner(front, read):
    read = msgspec.structs.replace(read, unpacks_itself=True)
    parked = ParkedWait.of(front, read, front.read) if read.wait_s else None
    return await unpacked(CpuQueue(), read, await (parked or front.read(read)))


class Worker:
    models = MODELS

    def __init__(self, process, promises, retention_s):
        self.process, self.loop = process, EventLoop(process)
        self._cluster, replica = process.cluster, process.replica
        self._random = self._cluster.random
        self._promises, replica.retention_s = promises, retention_s
        self._name = str(process.me)
        self._will_start = self._will_send = False
        # By node. Requests and an executor's notices go out on a connection, and orders come back.
        self._outgoing, self._incoming = {}, {}
        self._outputs = {}
        self._guests, self._numbers = {}, itertools.count(-1, -1)
        self.executor = Executor(
            process.now,
            Profile(self._name, 0),
            create_router,
            Random(self._random.getrandbits(32)),
            on_bug=_raise,
        )
        self.executor.configure(process.now, self.models)
        self.leader = Leader(replica, 0, 1, Counters(), on_bug=_raise, learned=bytes)
        self._billing = BillingCheck(self._cluster, replica, self.executor, self.leader)
        self.leader.executors.configure(self.models)
        self.leader.executors.connected(LOCAL)
        with self.loop.running():
            self.calls = Calls(self._serve)
            caller = Caller(self.calls, dict, self._link_to, "")
            self.path = JobPath(
                replica,
                self.leader,
                _Archiver(process),
                SimpleNamespace(outgoing=self._outgoing),
                self.calls,
                caller,
                Condition(replica, {}),
                _Controller(self.leader.account, self._random),
                disk_trouble=self._disk_trouble,
                pump=process.settle,
                tell_lead=caller.follow,
            )
            caller.own = replica.membership.members[process.me].name, self.path.serve
            self.front, self._addressee = self.path.front, Addressee(self._name, 0, self._name)
            self.front.read_for_a_runner = MethodType(read_for_a_runner, self.front)
            self.front.drafts = DraftFeed(
                self._ask, lambda: (self._addressee, caller.term), CpuQueue()
            )

    async def _ask(self, request):
        async with in_time() as context:
            return await self.front._caller.call(request, object, context)

    def handle(self, event):
        self.leader.handle(self.process.now, event)
        self._billing.observe(event)
        self.path.handle(event)

    def pump(self):
        now, executor = self.process.now, self.executor
        for connection, orders in self.leader.take_orders(now):
            if connection == LOCAL:
                executor.receive(now, self._name, orders)
            else:
                self._guests[connection].write(_encode(Orders(orders)))
        for request in executor.take_requests(now):
            if isinstance(request, Send):
                self._send(request.attempt)
            elif isinstance(request, Follow):
                self._follow(request.attempt)
            elif not isinstance(request, Close):
                self.loop.call_later(0.01, self._probed, request)
        while executor.attachments[0].drafts:
            self._send_drafts(executor.attachments[0].drafts.pop())
        if executor.ready and not self._will_start:
            self._will_start = True
            self.loop.call_later(self._random.choice((0, 0, 0.001, 0.05)), self._start_some)
        if executor.attachments[0].outbox and not self._will_send:
            self._will_send = True
            self.loop.call_soon(self._send_notices)
        self.path.review()

    def tick(self):
        now = self.process.now
        self.path.tick()
        self.leader.tick(now, self.process.replica.retention_s)
        if self.process.replica.leaving:
            self.executor.drain(now)
        self.executor.hear_roster(now, self.leader.executors.roster)
        self.executor.tick(now)
        self._redial()
        self.process.settle()

    def disconnected(self, peer):
        for ends in self._outgoing, self._incoming:
            self._hang_up(ends, peer)

    def close(self):
        self.loop.close()

    def received(self, end, message):
        if isinstance(message, Orders):
            self.executor.receive(self.process.now, end.other.worker._name, message.orders)
        elif isinstance(message, Drafts):
            self.front.drafts.receive(message)
        elif isinstance(message, Notices):
            self.leader.receive(self.process.now, end.number, message.notices)
        else:
            with self.loop.running():
                self.calls.received(end, message)
        self.process.settle()

    def _link_to(self, name):
        return self._outgoing.get(self.process.replica.membership.id_of(name))

    def _start_some(self):
        self._will_start = False
        while self.executor.start_next(self.process.now) and self._random.random() < 0.9:
            pass
        self.process.settle()

    def _send_drafts(self, drafts):
        if drafts.to.node == self._name:
            self.front.drafts.receive(drafts)
        elif end := self._outgoing.get(int(drafts.to.node)):
            end.write(_encode(drafts))

    def _send_notices(self):
        self._will_send = False
        node, notices = self.executor.attachments[0].node, self.executor.take_notices()
        if node == self._name:
            self.leader.receive(self.process.now, LOCAL, notices)
            self.process.settle()
        elif node is not None:
            self._outgoing[int(node)].write(_encode(Notices(notices)))

    def _serve(self, encoded):
        if isinstance(request := _decode_request(encoded), ReadArchive):
            self._cluster.counters["reads of a peer's archive"] += 1
        return self.path.serve_peer(request, self.path.serve)

    def _disk_trouble(self):
        return "The disk is failing." if self.process.node.disk_failures else ""

    def _hang_up(self, ends, peer):
        if (end := ends.pop(peer, None)) is not None:
            end.closed = True
            self.calls.disconnected(end)
            if end.dialled:
                self.executor.disconnected(self.process.now, str(peer))
            else:
                self.leader.executors.disconnected(end.number)
                del self._guests[end.number]
            end.send(end.other.worker._hung_up, end.other)

    def _hung_up(self, end):
        if self.process.may_run(self._hung_up, end) and not end.closed:
            peer = end.other.worker.process.me
            self._hang_up(self._outgoing if end.dialled else self._incoming, peer)

    def _redial(self):
        me, links = self.process.me, self._cluster.network.links
        for process in self._cluster.running():
            peer, end = process.me, self._outgoing.get(process.me)
            both_ways = links[me][peer], links[peer][me]
            if peer == me or (end is not None and end.other.worker is process.application):
                continue
            if not any(link.cuts or link.stalls for link in both_ways):
                self._hang_up(self._outgoing, peer)
                process.application._hang_up(process.application._incoming, me)
                near, far = _End(self, dialled=True), _End(process.application, dialled=False)
                near.other, far.other = far, near
                self._outgoing[peer], process.application._incoming[me] = near, far
                process.application._welcome(far)

    def _welcome(self, end):
        end.number = next(self._numbers)
        self._guests[end.number] = end
        self.leader.executors.connected(end.number)

    def _send(self, attempt):
        output = self._outputs[attempt] = self._promises.step_requested(attempt.task)
        hangs = self._cluster.workload.active and self._random.random() < 0.02
        self.loop.call_later(
            5 if hangs else self._random.uniform(0.01, 0.3), self._answer, attempt, output
        )

    def _follow(self, attempt):
        self.executor.drafted(attempt, 0, self._outputs[attempt])

    def _answer(self, attempt, output):
        if attempt not in self.executor.attempts:
            return
        now = self.process.now
        if self._random.random() < 0.1:
            self.executor.failed(now, attempt, Failure(Fault.BROKEN, "The stream broke."))
        else:
            attempt.first_heard_at = attempt.last_heard_at = now
            attempt.streamed_chars = len(output)
            completion = Completion(
                output,
                "stop",
                10,
                quality_score=self._random.random(),
                tool_calls=self._promises.calls_in(output),
            )
            self.executor.finished(now, attempt, completion)
        self.process.settle()

    def _probed(self, probe):
        self.executor.probed(self.process.now, probe, True)
        self.process.settle()


class _End:
    """One end of a connection."""

    def __init__(self, worker, *, dialled):
        self.worker, self.dialled = worker, dialled
        self.other = None
        self.closed, self.silent_s = False, 0.0

    def write_soon(self, message):
        self.write(message)

    def write(self, message):
        if self.closed:
            return
        cluster, message = self.worker.process.cluster, _decode(message)
        share = cluster.workload.held_share * cluster.workload.active
        if type(message) is Call and cluster.random.random() < share:
            # Unlike a real connection, this one lets later messages pass, which is only worse.
            cluster.counters["calls held up"] += 1
            late_s = cluster.random.choice([2.0, LATEST_CALL_S]) * cluster.random.random()
            cluster.timeline.after(late_s, self._arrive_late, message)
        else:
            self.send(self.other.read, message)

    def _arrive_late(self, call):
        """The other end may not have noticed yet that the connection has closed."""
        if self.other.worker.process.may_run(self._arrive_late, call):
            self.other.worker.received(self.other, call)

    def send(self, action, argument):
        sender, target = self.worker.process, self.other.worker.process
        if sender.alive:
            sender.cluster.network.carry(sender.me, target.me, action, (argument,))

    def read(self, message):
        if self.worker.process.may_run(self.read, message) and not self.closed:
            self.worker.received(self, message)


class _Controller(Controller):
    """No simulated process runs late, so this refuses at random instead."""

    def __init__(self, account, random):
        super().__init__(account)
        self._random = random

    def _cpu_refusal(self, tenant, demand):
        return Refusal("Too busy.", 1.0) if self._random.random() < 0.05 else None


class _Archiver:
    def __init__(self, process):
        self._process = process
        self._archive = process.node.disk.archive

    async def find(self, key_hash, after=0):
        await asyncio.sleep(self._process.disk_delay_s() / 2)
        found = self._archive.find(key_hash)
        await asyncio.sleep(self._process.disk_delay_s() / 2)
        return found

    async def scan(self, query):
        """Only for the feed. As in the real archive, a deletion removes the rows before it."""
        await asyncio.sleep(self._process.disk_delay_s() / 2)
        through = self._archive.coverage[query.shard].end_of_run(query.after)
        rows = [
            row
            for index, row in sorted(self._archive.rows[query.shard].items())
            if query.after < index <= through and self._archive.find(row.key_hash) is row
        ]
        await asyncio.sleep(self._process.disk_delay_s() / 2)
        return (
            (rows[: query.limit], rows[query.limit - 1].index)
            if rows[query.limit :]
            else (rows, through)
        )

    def may_hold(self, key_hash):
        return key_hash[-1] % 2 or self._archive.find(key_hash) is not None
