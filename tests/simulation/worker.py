"""The production path of a request and a job, on simulated parts.

Only the sockets, the archive, the measure of strain and the model servers are stand-ins.
"""

import asyncio
from types import SimpleNamespace

import msgspec

from keelhaul.config.schema import Model
from keelhaul.node.job_path import JobPath
from keelhaul.node.requests import JobsRequest, ReadArchive
from keelhaul.node.running.cell import Cell
from keelhaul.node.serving.condition import Condition
from keelhaul.peers.calls import CallMessage, Calls
from keelhaul.routing import create_router
from keelhaul.routing.interface import Close, Completion, Failure, Fault, Refusal, Send
from keelhaul.telemetry.tally import Tally
from simulation.event_loop import EventLoop

_MODELS = [
    Model("small", ("http://a", "http://b"), slots=4),
    Model("large", ("http://c",), slots=4),
]
_decode_call = msgspec.msgpack.Decoder(CallMessage).decode
_decode_request = msgspec.msgpack.Decoder(JobsRequest).decode


class Worker:
    def __init__(self, process, promises, retention_s):
        self.process, self.loop = process, EventLoop(process)
        self._cluster, replica = process.cluster, process.replica
        self._random = self._cluster.random
        self._promises, self._retention_s = promises, retention_s
        self._attempts = set()
        self._will_start = False
        self._outgoing, self._incoming = {}, {}
        self.router = create_router(self._random.getrandbits(32))
        slots = {server: model.slots for model in _MODELS for server in model.servers}
        self.router.hold(process.now, _MODELS, slots)
        with self.loop.running():
            self.cell = Cell(replica, self.router, Tally())
            self.calls = Calls(self._serve)
            self._path = JobPath(
                replica,
                self.cell,
                _Archiver(process),
                SimpleNamespace(mesh=SimpleNamespace(outgoing=self._outgoing), calls=self.calls),
                Condition(replica, tuple(map(str, range(self._cluster.size))), {}),
                _Strain(self._random),
                disk_trouble=self._disk_trouble,
                pump=process.settle,
            )
            self.front = self._path.front
            self.front._throttle = _Strain(self._random)

    def handle(self, event):
        self.cell.handle(self.process.now, event)
        self._path.handle(event)

    def pump(self):
        if self.cell.ready and not self._will_start:
            self._will_start = True
            self.loop.call_later(self._random.choice((0, 0, 0.001, 0.05)), self._start_some)
        for request in self.cell.take_requests(self.process.now):
            if isinstance(request, Send):
                self._send(request.attempt)
            elif isinstance(request, Close):
                self._attempts.discard(request.attempt)
            else:
                self.loop.call_later(0.01, self._probed, request.server)
        self._path.review()

    def tick(self):
        self._path.tick()
        self.cell.tick(self.process.now, self._retention_s)
        self._redial()
        self.process.settle()

    def disconnected(self, peer):
        for ends in self._outgoing, self._incoming:
            self._hang_up(ends, peer)

    def close(self):
        self.loop.close()

    def _start_some(self):
        self._will_start = False
        while self.cell.start_next(self.process.now) and self._random.random() < 0.9:
            pass
        self.process.settle()

    def _serve(self, encoded):
        if isinstance(request := _decode_request(encoded), ReadArchive):
            self._cluster.tally["reads of a peer's archive"] += 1
        return self._path.serve(request)

    def _disk_trouble(self):
        return "The disk is failing." if self.process.node.disk_failures else ""

    def _hang_up(self, ends, peer):
        if (end := ends.pop(peer, None)) is not None:
            end.closed = True
            self.calls.disconnected(end)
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

    def _send(self, attempt):
        self._attempts.add(attempt)
        output = self._promises.step_requested(attempt.task)
        hangs = self._cluster.workload.active and self._random.random() < 0.02
        self.loop.call_later(
            5 if hangs else self._random.uniform(0.01, 0.3), self._answer, attempt, output
        )

    def _answer(self, attempt, output):
        if attempt not in self._attempts:
            return
        self._attempts.remove(attempt)
        now = self.process.now
        if self._random.random() < 0.1:
            self.router.failed(now, attempt, Failure(Fault.BROKEN, "The stream broke."))
        else:
            attempt.first_heard_at = attempt.last_heard_at = now
            attempt.streamed_chars = len(output)
            completion = Completion(output, "stop", 10, quality_score=self._random.random())
            self.router.finished(now, attempt, completion)
        self.process.settle()

    def _probed(self, server):
        self.router.probed(self.process.now, server, True)
        self.process.settle()


class _End:
    """One end of a connection that carries calls."""

    def __init__(self, worker, *, dialled):
        self.worker, self.dialled = worker, dialled
        self.other = None
        self.closed = False

    def write(self, framed):
        if not self.closed:
            self.send(self.other.read, _decode_call(framed[4:]))

    def send(self, action, argument):
        sender, target = self.worker.process, self.other.worker.process
        if sender.alive:
            sender.cluster.network.carry(sender.me, target.me, action, (argument,))

    def read(self, message):
        if self.worker.process.may_run(self.read, message) and not self.closed:
            with self.worker.loop.running():
                self.worker.calls.received(self, message)


class _Strain:
    """No simulated process runs late, so this refuses at random instead."""

    def __init__(self, random):
        self._random = random

    def refusal(self, *_):
        return Refusal("Too busy.", 1.0) if self._random.random() < 0.05 else None

    def admitted(self, *_):
        pass

    refused = admitted


class _Archiver:
    def __init__(self, process):
        self._process = process
        self._archive = process.node.disk.archive

    async def find(self, slot):
        await asyncio.sleep(self._process.disk_delay_s() / 2)
        found = self._archive.find(slot)
        await asyncio.sleep(self._process.disk_delay_s() / 2)
        return found
