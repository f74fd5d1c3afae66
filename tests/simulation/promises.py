"""What clients and model servers are promised, checked against the committed log."""

import math
from dataclasses import dataclass, field
from itertools import count

import msgspec

from keelhaul.jobs.packing import unpack_request, unpack_result
from keelhaul.jobs.records import Accepted, Deleted, Document, Expired, Failed, RetrySpent, StepDone
from keelhaul.jobs.request import JobRequest
from keelhaul.jobs.result import SKIPPED
from simulation.checks import require

_ERASED_WITHIN_S = 5.0
_ROUNDING_S = 1e-6


@dataclass
class CommittedJob:
    id: str
    shard: int
    request: JobRequest
    # Real times, but for `ended_s`, which is on the shard's clock.
    stamped_at: float
    ended_at: float = math.inf
    ended_s: float = math.inf
    gone_at: float = math.inf
    outputs: list = field(default_factory=list)
    appends: int = 0
    failed: bool = False

    @property
    def version(self):
        return 1 + len(self.outputs) + self.appends + self.failed

    @property
    def ended(self):
        return self.ended_at < math.inf


class Promises:
    def __init__(self, cluster, retention_s):
        self.jobs = {}
        self._cluster = cluster
        self._retention_s = retention_s
        self._by_slot = {}
        # Each request has a body of its own, so a record shows which request made it.
        self._accepted_bodies = set()
        self._refused_bodies = set()
        # When each request's caller stopped waiting, and when each key was last deleted.
        self._answered_at, self._deleted_at = {}, {}
        # By output: the job and the earlier outputs that its server was shown.
        self.shown = {}
        self._numbers = count()

    def holder(self, key_hash):
        job = self._by_slot.get(key_hash)
        return job if job is not None and job.gone_at == math.inf else None

    def is_deletion_kept(self, key_hash):
        """Whether the key has a deletion that will outlast any request which begins now."""
        age_s = self._cluster.timeline.now - self._deleted_at.get(key_hash, -math.inf)
        return age_s + 100 < self._retention_s

    def step_requested(self, task):
        """Returns the output that the server will give."""
        shown, job = [result.output for result in task.inputs.earlier], self.jobs.get(task.id)
        holds = job is not None and shown == job.outputs[: len(shown)]
        require(holds, "a step sees only committed outputs", task.id)
        output = f"output {next(self._numbers)}"
        self.shown[output] = task.id, shown
        return output

    def calls_in(self, output):
        """The tool calls that a server makes with that output."""

    def committed(self, shard, entry):
        record, stamped_at = entry.record, self._cluster.checks.real_time(shard, entry)
        if record is None or isinstance(record, Document):
            return
        if isinstance(record, Expired):
            self._expired(shard, record.through_s, stamped_at)
        elif isinstance(record, Accepted):
            self._accepted(shard, record, stamped_at)
        elif isinstance(record, Deleted):
            if (job := self.holder(record.key_hash)) is not None:
                require(job.ended, "only ended jobs are erased", job.id)
                job.gone_at = self._deleted_at[record.key_hash] = self._cluster.timeline.now
        else:
            self._changed(entry, stamped_at)

    def refused(self, body):
        require(body not in self._accepted_bodies, "a refused request creates nothing")
        self._refused_bodies.add(body)

    def answered(self, body):
        self._answered_at[body] = self._cluster.timeline.now

    def check_shown(self, rendered, least_version, began_at):
        shown, job = msgspec.json.decode(rendered.json), self.jobs.get(rendered.id)
        require(job is not None, "an acknowledged job is committed", rendered.id)
        require(shown["version"] >= least_version, "status never moves backward", job.id)
        require(shown["version"] <= job.version, "a read shows committed state only", job.id)
        self.check_outputs_shown(job, shown)
        require(began_at < job.gone_at + _ERASED_WITHIN_S, "an erased job is not served", job.id)

    def check_outputs_shown(self, job, shown):
        outputs = [step["output"] for step in shown["steps"] if step["status"] != "pending"]
        require(outputs == job.outputs[: len(outputs)], "a read shows committed state only", job.id)

    def is_at_rest(self, job):
        return job.ended

    def is_whole(self, job):
        return len(job.outputs) == len(job.request.steps)

    def check_output(self, job, record):
        holds = self.shown[unpack_result(record.body).output] == (job.id, job.outputs)
        require(holds, "a step sees only committed outputs", job.id)

    def note_output(self, job, record):
        require(record.step == len(job.outputs), "each step is committed once", job.id)
        self.check_output(job, record)
        # The log holds no text for a skipped step. These always use the first output.
        result = unpack_result(record.body)
        job.outputs.append(job.outputs[0] if result.finish_reason == SKIPPED else result.output)

    def _accepted(self, shard, record, stamped_at):
        require(self.holder(record.key_hash) is None, "one job a key", record.job_id)
        require(record.body not in self._refused_bodies, "a refused request creates nothing")
        require(record.job_id not in self.jobs, "a job never starts over", record.job_id)
        deleted_at = self._deleted_at.get(record.key_hash, -math.inf)
        # Past its retention, a deletion leaves no trace.
        if self._answered_at.get(record.body, math.inf) < deleted_at:
            holds = stamped_at - deleted_at > self._retention_s
            require(holds, "a late request brings no erased job back", record.job_id)
        self._accepted_bodies.add(record.body)
        job = CommittedJob(record.job_id, shard, unpack_request(record.body), stamped_at)
        self.jobs[job.id] = self._by_slot[record.key_hash] = job
        self._cluster.counters["jobs accepted"] += 1

    def _changed(self, entry, stamped_at):
        record = entry.record
        job = self.holder(record.key_hash)
        require(job is not None and not job.ended, "an ended job never changes", record)
        if isinstance(record, StepDone):
            self.note_output(job, record)
            require(record.last == self.is_whole(job), "jobs run whole")
            self._cluster.counters["steps committed"] += 1
        elif isinstance(record, Failed):
            job.failed = True
            early = stamped_at - job.stamped_at < job.request.timeout_s - _ROUNDING_S
            require(not (record.code == "timed_out" and early), "time-outs are never early", job.id)
            self._cluster.counters[f"jobs failed: {record.code}"] += 1
        if not isinstance(record, RetrySpent) and (job.failed or record.last):
            job.ended_at, job.ended_s = self._cluster.timeline.now, entry.time_s

    def _expired(self, shard, through_s, stamped_at):
        for job in self.jobs.values():
            if job.shard == shard and job.ended_s <= through_s and job.gone_at == math.inf:
                kept_s = stamped_at - job.ended_at
                require(kept_s > self._retention_s - _ROUNDING_S, "expiry is never early", job.id)
                job.gone_at = self._cluster.timeline.now
                self._cluster.counters["jobs expired"] += 1
