"""The jobs workload with background jobs, tags, feedback and a reader of the feed."""

import msgspec

from keelhaul.gateway import naming
from keelhaul.jobs.records import Labelled
from keelhaul.peers.requests import Feedback, ListJobs, Read, ReadFeed
from simulation.checks import require
from simulation.clients import JobWorkload
from simulation.promises import Promises

_TAGS = ("red", "blue")


class ProductionPromises(Promises):
    def __init__(self, cluster, retention_s):
        super().__init__(cluster, retention_s)
        # By the key hash of a job's verdict.
        self._verdicts = {}

    def verdict(self, job):
        return self._verdicts.get(naming.verdict_key_hash(naming.key_hash_of_id(job.id), job.id))

    def committed(self, shard, entry):
        if isinstance(record := entry.record, Labelled):
            require(record.key_hash not in self._verdicts, "only the first feedback is kept")
            self._verdicts[record.key_hash] = record.verdict.correct
            self._cluster.counters["verdicts committed"] += 1
        else:
            super().committed(shard, entry)

    def check_shown(self, rendered, least_version, began_at):
        super().check_shown(rendered, least_version, began_at)
        shown, job = msgspec.json.decode(rendered.json), self.jobs[rendered.id]
        require(shown["correct"] in (None, self.verdict(job)), "a job shows its first feedback")


class ProductionWorkload(JobWorkload):
    make_promises = ProductionPromises

    def __init__(self, cluster):
        super().__init__(cluster)
        self._kinds |= {self._label: 3, self._follow_feed: 4, self._list_tag: 1}
        self._positions, self._fed = [], set()

    def _new_request(self):
        priority = self._random.choice(["normal", "background"])
        tags = tuple(self._random.sample(_TAGS, self._random.randint(0, 2)))
        return msgspec.structs.replace(super()._new_request(), priority=priority, tags=tags)

    async def _label(self, front, wait_s):
        job = self._promises.jobs[self._random.choice(self._acknowledged[-8:])]
        read = Read(naming.key_hash_of_id(job.id), job.id, job.request.tenant)
        await front.feedback(Feedback(read, self._random.random() < 0.5))
        require(self._promises.verdict(job) is not None, "answered feedback is committed", job.id)

    async def _follow_feed(self, front, wait_s):
        """Calls overlap, as a client's retries do, and the first answer moves the cursor."""
        promises, positions = self._promises, self._positions
        ended = [job for job in promises.jobs.values() if job.ended]
        began_at = self._cluster.timeline.now
        part = await self._path_of(front).serve(
            ReadFeed(None, positions, self._random.randint(1, 9))
        )
        if self._positions is not positions:
            return
        self._positions = part.positions
        for rendered in part.jobs:
            require(rendered.ended and rendered.id not in self._fed, "the feed gives a job once")
            promises.check_shown(rendered, promises.jobs[rendered.id].version, began_at)
            self._fed.add(rendered.id)
            self._cluster.counters["jobs fed"] += 1
        for job in ended if part.is_at_end else ():
            require(job.id in self._fed or not self._is_kept(job), "the feed misses no job", job.id)

    async def _list_tag(self, front, wait_s):
        """Bulk cancelling relies on this list, so it must have every unfinished job of the tag."""
        jobs, tag = self._promises.jobs, self._random.choice(_TAGS)
        tagged = [job for job in jobs.values() if tag in job.request.tags]
        page = await self._path_of(front).serve(ListJobs(None, "unfinished", None, 1000, tag))
        listed = {job.id for job in page}
        require(all(tag in jobs[id].request.tags for id in listed), "a tag lists only its jobs")
        require(all(job.ended or job.id in listed for job in tagged), "a tag lists all its jobs")

    def _is_kept(self, job):
        return self._promises.holder(naming.key_hash_of_id(job.id)) is job

    def _path_of(self, front):
        return next(
            p.application.path for p in self._cluster.running() if p.application.front is front
        )
