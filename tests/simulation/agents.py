"""The jobs workload with agent jobs: open ones, rival appends, skipped steps and watchers."""

import asyncio
import contextlib

import msgspec

from keelhaul.gateway import naming
from keelhaul.jobs.packing import unpack_result, unpack_steps
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.records import Appended
from keelhaul.jobs.request import AllowedAppend, SkipIf, StepRequest
from keelhaul.jobs.result import SKIPPED
from keelhaul.peers.requests import Read
from simulation.checks import require
from simulation.clients import JobWorkload
from simulation.promises import Promises

_FIRST = StepRequest("Begin.", name="first")
# The test is on a server's output, which is "output N".
_CONDITIONAL = StepRequest("Revise.", skip_if=SkipIf("first", "first", contains="1"))


class AgentPromises(Promises):
    def __init__(self, cluster, retention_s):
        super().__init__(cluster, retention_s)
        # By job: its appends, in the order in which they were committed.
        self.appends = {}

    def steps(self, job):
        return job.request.steps + sum((a.steps for a in self.appends.get(job.id, ())), ())

    def is_open(self, job):
        return job.request.open and not any(a.close for a in self.appends.get(job.id, ()))

    def is_at_rest(self, job):
        return job.ended or (self.is_open(job) and len(job.outputs) == len(self.steps(job)))

    def is_whole(self, job):
        return len(job.outputs) == len(self.steps(job)) and not self.is_open(job)

    def _changed(self, entry, stamped_at):
        record = entry.record
        job = self.holder(record.key_hash)
        if isinstance(record, Appended):
            require(job is not None and not job.ended, "an ended job never changes", record)
            fits = self.is_open(job) and record.after == len(self.steps(job))
            require(fits, "an append follows the steps that it names", job.id)
            append = AllowedAppend(record.after, unpack_steps(record.body), record.close)
            self.appends.setdefault(job.id, []).append(append)
            job.appends += 1
            require(record.last == self.is_whole(job), "jobs run whole", job.id)
            self._cluster.counters["appends committed"] += 1
            if record.last:
                job.ended_at, job.ended_s = self._cluster.timeline.now, entry.time_s
            return
        super()._changed(entry, stamped_at)

    def check_output(self, job, record):
        require(record.step < len(self.steps(job)), "only a job's own steps run", job.id)
        step, result = self.steps(job)[record.step], unpack_result(record.body)
        if step.skip_if is not None and "1" in job.outputs[0]:
            require(result.finish_reason == SKIPPED, "a step whose test holds is skipped", job.id)
            self._cluster.counters["steps skipped"] += 1
        elif step.output is not None:
            require(result.output == step.output, "a client's text is committed as it is", job.id)
        else:
            super().check_output(job, record)


class AgentWorkload(JobWorkload):
    make_promises = AgentPromises

    def __init__(self, cluster):
        super().__init__(cluster)
        self._kinds |= {self._append: 6, self._watch: 2}
        self._sent = []

    def _new_request(self):
        steps, is_open = (_FIRST, *self._new_steps(2)), self._random.random() < 0.7
        return msgspec.structs.replace(super()._new_request(), steps=steps, open=is_open)

    def _new_steps(self, most):
        given = StepRequest(output=f"given {next(self._numbers)}")
        kinds = [StepRequest("Go on."), _CONDITIONAL, given]
        return tuple(self._random.choices(kinds, k=self._random.randint(0, most)))

    async def _append(self, front, wait_s):
        random, promises = self._random, self._promises
        if self._sent and random.random() < 0.3:
            job, append = random.choice(self._sent[-4:])
        else:
            job, steps = promises.jobs[random.choice(self._acknowledged[-3:])], self._new_steps(2)
            append = AllowedAppend(
                len(promises.steps(job)), steps, not steps or random.random() < 0.2
            )
            self._sent.append((job, append))
        was_committed = append in promises.appends.get(job.id, ())
        least_version, began_at = job.version, self._cluster.timeline.now
        try:
            rendered = await front.append(read_of(job), append)
        except Problem as problem:
            is_committed = append in promises.appends.get(job.id, ())
            if problem.code == "conflict":
                is_late = job.ended or not promises.is_open(job)
                is_rival = is_late or append.after < len(promises.steps(job))
                require(is_rival and not is_committed, "only a rival append conflicts", problem)
            require(not (was_committed and problem.code == "busy"), "a repeat is never refused")
            raise
        require(append in promises.appends.get(job.id, ()), "an answered append is committed")
        promises.check_shown(rendered, least_version, began_at)
        shown = len(msgspec.json.decode(rendered.json)["steps"])
        require(shown >= append.after + len(append.steps), "an answered append shows", job.id)

    async def _watch(self, front, wait_s):
        job = self._promises.jobs[self._acknowledged[-1]]
        watcher = front.drafts.watch(read_of(job))
        with contextlib.closing(watcher), contextlib.suppress(TimeoutError):
            async with asyncio.timeout(2):
                draft = await watcher.next()
            job_id, earlier = self._promises.shown[draft.text]
            require((job_id, len(earlier)) == (job.id, draft.step), "a draft is of its own step")
            self._cluster.counters["drafts read"] += 1


def read_of(job):
    return Read(naming.key_hash_of_id(job.id), job.id, job.request.tenant)
