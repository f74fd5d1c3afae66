"""One of 12 processes that offer job records at a fixed rate and time each commit.

With `log` the process is also a member of keelhaul's replicated log, with its archive. With `etcd`
it batches the same records at the log's own pace, and sends each batch to the leader as one put.
"""

import asyncio
import json
import random
import sys
import time
from pathlib import Path

import aetcd
import msgspec
import uvloop

from keelhaul.config.load import load_config
from keelhaul.jobs.records import Accepted, StepDone
from keelhaul.node.disk.archiver import Archiver
from keelhaul.node.disk.group_commit import GroupCommit
from keelhaul.node.disk.opening import open_worker_disk
from keelhaul.node.formation import Formation, open_identity
from keelhaul.node.lane_peers import LanePeers
from keelhaul.replication.limits import TICK_S
from keelhaul.replication.outbox import Applied, SendTo
from keelhaul.storage.files import make_private_folder
from keelhaul.telemetry.tally import Tally

STEPS = 5
BATCH_S = 0.0072
encode = msgspec.msgpack.Encoder().encode


def job_records(rng):
    """About 4 KB a job. Real bodies are compressed, so these are random bytes."""
    while True:
        slot = rng.randbytes(16)
        yield Accepted(slot, f"job_{slot.hex()}", "tenant", time.time(), rng.randbytes(1200))
        for step in range(STEPS):
            yield StepDone(slot, step, step == STEPS - 1, rng.randbytes(520))


class LogMember:
    def __init__(self, identity, config, folder):
        self.latencies, self.pending, self.shard = [], {}, identity.number
        disk = open_worker_disk(folder, identity, 0, time.monotonic(), vouched=False)
        self.replica = disk.replica
        self.peers = LanePeers(
            *(identity, 0, lambda: config),
            guests=None,
            serve=None,
            in_reach=self.replica.roster.in_reach,
            on_message=lambda *what: self.feed(self.replica.receive, *what),
            on_disconnect=lambda node: self.feed(self.replica.disconnected, node),
        )
        self.commits = GroupCommit(self.replica, disk.log, self.peers.mesh, Tally(), self.pump)
        self.archiver = Archiver(disk.archive, self.replica, self.pump, ask_lane=None)

    async def run(self):
        await asyncio.gather(self.peers.run(), self.archiver.run(), self.tick())

    async def tick(self):
        while True:
            self.commits.compact_if_due(time.monotonic(), short_of_space=False)
            self.feed(self.replica.tick)
            await asyncio.sleep(TICK_S)

    def offer(self, record, due):
        if self.replica.serves(self.shard):
            self.pending[record] = due
            self.feed(self.replica.propose, self.shard, record)

    def feed(self, method, *arguments):
        method(time.monotonic(), *arguments)
        self.pump()

    def pump(self):
        now = time.monotonic()
        for event in self.replica.take_events():
            if isinstance(event, SendTo):
                self.peers.mesh.send([event.node], encode(event.message))
            elif isinstance(event, Applied) and event.shard == self.shard:
                committed = (entry.record for entry in event.entries)
                self.latencies += [
                    now - self.pending.pop(r) for r in committed if r in self.pending
                ]
        self.commits.schedule(now)


class EtcdWriter:
    def __init__(self, name, port):
        self.latencies, self.batch, self.name = [], [], name
        self.client = aetcd.Client("127.0.0.1", port)

    async def run(self):
        await self.client.connect()
        async with asyncio.TaskGroup() as puts:
            for number in range(sys.maxsize):
                await asyncio.sleep(BATCH_S)
                if self.batch:
                    puts.create_task(self.put(f"{self.name}/{number:012}", self.batch))
                    self.batch = []

    def offer(self, record, due):
        self.batch.append((record, due))

    async def put(self, key, batch):
        try:
            await self.client.put(key.encode(), encode([record for record, _ in batch]))
        except aetcd.ClientError:
            return
        self.latencies += [time.monotonic() - due for _, due in batch]


async def main(system, name, target, folder, jobs_per_s, start, end):
    if system == "etcd":
        writer = EtcdWriter(name, int(target))
    else:
        config, data = load_config(Path(target)), folder / name
        make_private_folder(data)
        identity = await Formation(data, open_identity(data, name, config), lambda: config).run()
        writer = LogMember(identity, config, data / "worker-0")
    running, rng = asyncio.create_task(writer.run()), random.Random(name)
    due, offered = start, 0
    for record in job_records(rng):
        if (due := due + rng.expovariate(jobs_per_s * (STEPS + 1))) > end:
            break
        if due > time.monotonic():
            await asyncio.sleep(max(0.001, due - time.monotonic()))
        # The timer counts whole milliseconds, so it can wake a little before `due`.
        writer.offer(record, min(due, time.monotonic()))
        offered += 1
    await asyncio.sleep(3)
    (folder / f"{name}.json").write_text(json.dumps([offered, writer.latencies]))
    await running


if __name__ == "__main__":
    system, name, target, folder, *numbers = sys.argv[1:]
    sys.setswitchinterval(0.001)
    uvloop.run(main(system, name, target, Path(folder), *map(float, numbers)))
