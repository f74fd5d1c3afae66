"""Nodes in one process and on a virtual clock, with real files and all the code that keeps them.

Only the network, the threads and the leader's scheduling are stood in for.
"""

import asyncio
import time
from collections import deque
from contextlib import closing, contextmanager, suppress
from functools import partial
from random import Random
from types import SimpleNamespace

import msgspec
import pytest
from support.archive_rows import slot_of
from support.virtual_loop import VirtualLoop

from keelhaul.consensus import limits
from keelhaul.consensus.messages import Message
from keelhaul.consensus.outbox import ReadPage, SendTo, StorePage
from keelhaul.consensus.replay import founding_batch
from keelhaul.disk import archiver, opening
from keelhaul.disk.group_commit import GroupCommit
from keelhaul.disk.monitor import DiskMonitor, Reopen
from keelhaul.disk.thread import DiskThread
from keelhaul.eventloop import ticks
from keelhaul.gateway.serving.ended_jobs import EndedJobs
from keelhaul.jobs.packing import pack_request
from keelhaul.jobs.problem import Problem, unavailable
from keelhaul.jobs.records import Accepted, Failed
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.membership.identity import DISK_FORMAT, CannotStart, ClusterLayout, Identity
from keelhaul.peers import requests
from keelhaul.storage.errors import Damaged
from keelhaul.storage.log import WriteAheadLog
from keelhaul.telemetry.counters import Counters

_encode, _decode = msgspec.msgpack.encode, msgspec.msgpack.Decoder(Message).decode
_LINK_S = 0.001


@contextmanager
def virtual_time(seed):
    """Yields a loop on which disk threads take turns. Its `archive_s` is how long a write takes."""
    loop, random = VirtualLoop(), Random(seed)
    loop.now, loop.archive_s = 1000.0, 0.0

    def create(thread, name):
        thread._loop, thread._began_at = loop, float("inf")
        thread.name, thread.calls = name, deque()

    def start(thread, call, done):
        thread.calls.append((call, done))
        if len(thread.calls) == 1:
            loop.call_soon(begin, thread)

    def begin(thread):
        try:
            outcome = thread.calls[0][0](), None
        except Exception as error:
            outcome = None, error
        extra_s = loop.archive_s if thread.name == "archive" else 0.0
        loop.call_later(random.uniform(0.0005, 0.003) + extra_s, end, thread, outcome)

    def end(thread, outcome):
        _, done = thread.calls.popleft()
        if thread.calls:
            loop.call_soon(begin, thread)
        done(*outcome)

    async def run_at_once(_, call):
        await asyncio.sleep(_LINK_S)
        return call()

    errors = []
    loop.run_in_executor = run_at_once
    loop.set_exception_handler(lambda _, context: errors.append(context))
    with pytest.MonkeyPatch.context() as patch, closing(loop):
        patch.setattr(DiskThread, "__init__", create)
        patch.setattr(DiskThread, "start", start)
        patch.setattr(DiskThread, "close", lambda thread: thread.run(list))
        patch.setattr(time, "monotonic", loop.time)
        patch.setattr(time, "time", lambda: 1.7e9 + loop.time())
        patch.setattr(time, "sleep", lambda _: None)
        patch.setattr(ticks, "_WALL_OFFSET_S", 0.0)
        patch.setattr(archiver, "random", random)
        patch.setattr(opening, "Random", lambda: Random(random.random()))
        patch.setattr(opening, "_clock_id", lambda: str(random.random()))
        yield loop
    assert not [each for each in errors if "handle" in each]


class DiskNode:
    """One partition, wired as `Partition` does it. A start that fails is tried again."""

    def __init__(self, root, number, nodes, count):
        names = tuple(f"n{n}" for n in range(count))
        layout = ClusterLayout(b"cluster", 1, (), shards=1)
        self.identity = Identity(DISK_FORMAT, names[number], names, b"%d" % number, layout)
        self.data, self.number, self._nodes = root / names[number], number, nodes
        self.folder = self.data / "worker-0"
        self.is_running = False
        if not self.data.exists():
            with closing(WriteAheadLog(self.folder / "log")) as log:
                list(log.replay())
                log.append(founding_batch(1))
            self.identity.save(self.data)

    def start(self):
        self._is_stopping = False
        self._task = asyncio.create_task(self._keep())

    async def stop(self):
        self._is_stopping = True
        if self.is_running:
            self._task.cancel()
        with suppress(asyncio.CancelledError):
            await self._task

    async def find(self, key):
        """The key's newest row, as a client's read would get it. Raises `Problem` for a 503."""
        if not (self.is_running and self.replica.up):
            raise unavailable("It is starting.")
        row = self.replica.shards[0].ledger.newest_row.get(slot_of(key))
        return row or await self._ended.find(0, slot_of(key))

    def propose(self, *records):
        for record in records:
            self.replica.propose(time.monotonic(), 0, record)
        self._pump()

    async def _keep(self):
        open_disk = partial(opening.open_once_there_is_room, self.folder, self.identity, 0)
        suspects = None
        while not self._is_stopping:
            try:
                self.disk = await open_disk(vouched=False, suspects=suspects)
            except (OSError, Damaged, CannotStart) as error:
                self.last_refusal, suspects = error, None
                await asyncio.sleep(2)
                continue
            try:
                await self._run()
            except* Reopen:
                suspects = self.disk.archive.suspects

    async def _run(self):
        self.replica = replica = self.disk.replica
        others = {node.number: node for node in self._nodes if node is not self}
        mesh = SimpleNamespace(send=self._send, pulse=list, outgoing=others)
        self.commits = GroupCommit(replica, self.disk.log, mesh, Counters(), self._pump)
        self.archiver = archiver.Archiver(self.disk.archive, replica, self._pump, self._ask_all)
        # With no thread of its own, the archive cannot wait for an election.
        self.disk.archive.give_way_with(list)
        self.monitor = DiskMonitor(self.disk, self.commits, self.archiver, self._ask_all)
        self._ended = EndedJobs(replica, self.archiver, mesh, SimpleNamespace(call=DiskNode._serve))
        try:
            async with asyncio.TaskGroup() as self._tasks:
                self.is_running = not self._is_stopping
                if self.is_running:
                    for work in self.archiver.run, self.monitor.run, self._tick:
                        self._tasks.create_task(work())
        finally:
            self.is_running = False
            for node in others.values():
                if node.is_running:
                    node.replica.disconnected(time.monotonic(), self.number)
            await self.monitor.close()

    async def _tick(self):
        while True:
            self.replica.able = not self.monitor.trouble
            self.replica.tick(time.monotonic())
            self._pump()
            await asyncio.sleep(limits.TICK_S)

    def _pump(self):
        if not self.is_running:
            return
        for event in self.commits.advance(time.monotonic()):
            match event:
                case SendTo():
                    self._send([event.node], _encode(event.message))
                case ReadPage() if not self._tasks._aborting:
                    self._tasks.create_task(self._send_page(event))
                case StorePage():
                    self.archiver.store_page(event.page)
        self.commits.schedule(time.monotonic())

    async def _send_page(self, wanted):
        if page := await self.archiver.read_page(wanted.shard, wanted.after, wanted.max_bytes):
            self._send([wanted.node], _encode(page))

    def _send(self, numbers, encoded):
        for number in numbers:
            receive = self._nodes[number]._receive
            asyncio.get_running_loop().call_soon(receive, self.number, encoded)

    def _receive(self, sender, encoded):
        if self.is_running:
            self.replica.receive(time.monotonic(), sender, _decode(encoded))
            self._pump()

    async def _serve(self, request):
        if not self.is_running:
            raise unavailable("It is down.")
        serve = {
            requests.CopyRow: self.archiver.copy_row,
            requests.CopyPage: self.archiver.copy_page,
            requests.CopyDeletions: self.archiver.copy_deletions,
            requests.ReadArchive: self._ended.serve,
        }[type(request)]
        return _encode(await serve(request))

    async def _ask_all(self, request):
        replies = []
        for number in list(self.replica.in_reach()):
            with suppress(Problem):
                replies.append(await self._nodes[number]._serve(request))
        return replies


def nodes_in(root, count):
    nodes = []
    nodes += [DiskNode(root, number, nodes, count) for number in range(count)]
    return nodes


def ended_job(key):
    """The records of a job that is accepted and fails."""
    body = pack_request(JobRequest(key, (StepRequest(),), tenant="tenant"))
    accepted = Accepted(slot_of(key), f"job_{key}_", "tenant", 1.7e9, body)
    return accepted, Failed(slot_of(key), "cancelled", key)
