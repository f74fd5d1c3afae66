"""The jobs workload as turns of conversations, which fork, repeat, are deleted and expire.

Some go on under another tenant. A read or a model must get the very messages that were sent.
"""

import asyncio
import math
from contextlib import suppress
from unittest.mock import patch

import msgspec
from msgspec.structs import replace

from keelhaul.executor.parsed_turns import ParsedTurns
from keelhaul.gateway import naming
from keelhaul.jobs import packing
from keelhaul.jobs.ledger import Ledger
from keelhaul.jobs.messages import Message
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.records import Accepted, Checked, Deleted, Expired, Part, Unshared
from keelhaul.jobs.shared_text import OWN_CHILDREN, key_hash_of, path_to
from keelhaul.peers.requests import Read
from simulation.checks import require
from simulation.clients import JobWorkload
from simulation.promises import Promises
from simulation.worker import Worker

_KEPT = "a kept job has all its text"


class TurnPromises(Promises):
    def __init__(self, cluster, retention_s):
        super().__init__(cluster, retention_s)
        # By key hash: each part that is not deleted, with its shard and its time.
        self._parts = {}
        # By job: the key hashes of the parts that it needs.
        self._needs = {}
        self._tenants = {}
        self._ledgers = [Ledger() for _ in range(cluster.setup.shards)]

    def committed(self, shard, entry):
        record, counters = entry.record, self._cluster.counters
        self._ledgers[shard].apply(len(self._cluster.checks.committed[shard]), entry)
        if isinstance(record, Part):
            require(record.key_hash not in self._parts, "a place has one part", record.place)
            self._parts[record.key_hash] = shard, entry.time_s, record.body
        elif isinstance(record, Accepted) and record.place is not None:
            needs = self._needs[record.job_id] = list(map(key_hash_of, path_to(record.place)))
            self._check_kept(shard, [record.job_id])
            owner = self._tenants.setdefault(record.place.tree, record.tenant)
            require(owner == record.tenant, "tenants share no text", record.job_id)
            frames = [each for key in needs for each in packing.unpack_frames(self._parts[key][2])]
            request = packing.unpack_request(packing.join_request(record.body, frames))
            body = packing.pack_request(request)
            super().committed(shard, replace(entry, record=replace(record, body=body)))
            counters["turns that share"] += len(needs) > 1
            last = record.place.path[-1] if record.place.path else 0
            counters["turns that fork"] += any(0 < n < OWN_CHILDREN for n in record.place.path)
            counters["turns that share with an earlier leader's"] += last >= OWN_CHILDREN
        elif isinstance(record, Unshared):
            if (job := self.holder(record.key_hash)) and not job.ended:
                counters["jobs unshared"] += self._needs.pop(job.id, None) is not None
        elif isinstance(record, Deleted) and record.key_hash in self._parts:
            del self._parts[record.key_hash]
            counters["parts deleted"] += 1
        elif not isinstance(record, Checked):
            super().committed(shard, entry)
        if isinstance(record, Deleted | Expired):
            self._check_kept(shard, self._kept_ids(shard))

    def step_requested(self, task):
        sent = self.jobs[task.id].request.messages
        require(task.request.messages == sent, "a model gets the text that was sent", task.id)
        return super().step_requested(task)

    def needless_parts(self):
        """Those that no job needs, and that neither have expired nor are waiting to."""
        left = set()
        for shard, ledger in enumerate(self._ledgers):
            # A part that only expired jobs need goes with them.
            ids = [i for i in self._needs if self.jobs[i].ended_s <= ledger.expired_through_s]
            needed = {key for i in (*self._kept_ids(shard), *ids) for key in self._needs[i]}
            left |= {key for key, (own, _, _) in self._parts.items() if own == shard} - needed
        return left

    def _kept_ids(self, shard):
        jobs = map(self.jobs.get, self._needs)
        return [job.id for job in jobs if job.shard == shard and job.gone_at == math.inf]

    def _check_kept(self, shard, job_ids):
        removable_s = self._ledgers[shard].removable_through_s
        for job_id in job_ids:
            for key_hash in self._needs[job_id]:
                require(key_hash in self._parts, _KEPT, job_id, "deleted")
                require(self._parts[key_hash][1] > removable_s, _KEPT, job_id, "expired")

    def _accepted(self, shard, record, stamped_at):
        super()._accepted(shard, record, stamped_at)
        job = self.jobs[record.job_id]
        job.request = replace(job.request, traceparent=None)


class TurnWorker(Worker):
    """Its archive drops rows as soon as it may."""

    def __init__(self, process, *rest):
        super().__init__(process, *rest)
        archiver, counters = self.path._archived._archiver, process.cluster.counters
        find, give_input = archiver.find, self.leader.give_input

        async def find_unless_removed(key_hash, after=0):
            row = await find(key_hash, after)
            for shard, rows in zip(process.replica.shards, archiver._archive.rows, strict=True):
                if row and rows.get(row.index) is row:
                    return row if row.ended_s > shard.ledger.removable_through_s else None
            return row

        def count_and_give_input(job, body):
            counters["inputs read by a new leader"] += 1
            give_input(job, body)

        archiver.find, self.leader.give_input = find_unless_removed, count_and_give_input


class TurnWorkload(JobWorkload):
    make_promises = TurnPromises
    retentions_s = 2.0, 8.0, 1000.0

    def __init__(self, cluster):
        super().__init__(cluster)
        self._kinds = {self._submit: 12, self._read_input: 3, self._cancel: 1, self._delete: 4}
        self._kinds[self._delete_in_order] = 1
        self._patches.enter_context(
            patch.multiple(packing, _LEAST_FRAMED_BYTES=0, _LEAST_KEPT_BYTES=0, _LATEST_BYTES=90)
        )
        complete = ParsedTurns.complete

        def count_and_complete(*arguments):
            whole = complete(*arguments)
            cluster.counters[f"short offers {'taken' if whole else 'sent again whole'}"] += 1
            return whole

        self._patches.enter_context(patch.object(ParsedTurns, "complete", count_and_complete))

    def attach(self, process):
        return TurnWorker(process, self._promises, self._retention_s)

    def is_done(self):
        return super().is_done() and not self._promises.needless_parts()

    def _new_request(self):
        random, request = self._random, super()._new_request()
        roll, earlier = random.random(), (Message("user", request.input),)
        tenant = request.tenant
        if self._acknowledged and roll > 0.05:
            last = random.choice(self._acknowledged[-2:] if roll > 0.2 else self._acknowledged)
            before = self._promises.jobs[last].request
            earlier, tenant = before.messages, before.tenant
        new = Message("assistant", "An answer."), Message("user", request.input)
        messages = earlier + new * (len(earlier) == 1 or random.random() < 0.9)
        tenant = tenant if random.random() < 0.9 else random.choice(["one", "another"])
        # The number of steps is part of the text.
        steps = request.steps[:1] * 2
        return replace(request, input="", messages=messages, tenant=tenant, steps=steps)

    def _new_key_hash(self):
        """Only turns in one shard can share."""
        shards = self._cluster.setup.shards if self._random.random() < 0.9 else 1
        return naming.hash_call(b"", "", "", None, shards)

    def _new_body(self, request):
        return packing.pack_request(replace(request, traceparent=str(next(self._numbers))))

    def _as_packed(self, request, **how):
        request = packing.unpack_request(self._bodies[id(request)])
        body, turns = packing.pack_with_turns(request, **how)
        self._cluster.counters["turns sent again whole"] += not how
        self._cluster.counters["turns sent in part"] += bool(turns) and not turns[0].frames
        return body, turns

    async def _delete_in_order(self, front, wait_s):
        """As calls with `store: false` go. The last deletion frees the text of the others."""
        with suppress(TimeoutError):
            async with asyncio.timeout(5):
                for job in map(self._promises.jobs.get, self._acknowledged[-20:]):
                    with suppress(Problem):
                        await front.delete(Read(naming.key_hash_of_id(job.id), job.id, None))

    async def _read_input(self, front, wait_s):
        job = self._promises.jobs[self._random.choice(self._acknowledged[-30:])]
        key_hash = naming.key_hash_of_id(job.id)
        try:
            shown = await front.read_for_a_runner(Read(key_hash, job.id, None, with_request=True))
        except Problem as problem:
            is_denied = problem.code == "not_found" or "damaged" in problem.detail
            require(not (is_denied and job.gone_at == math.inf), _KEPT, job.id, problem.detail)
            raise
        messages = msgspec.json.decode(shown.json)["request"]["messages"]
        holds = msgspec.convert(messages, tuple[Message, ...]) == job.request.messages
        require(holds, "a read shows the text that was sent", job.id)
        self._cluster.counters["inputs read"] += 1
