"""The graphs workload with tool calls, whose results come one by one, again, and from rivals."""

from keelhaul.jobs.messages import FunctionCall, ToolCall
from keelhaul.jobs.open_calls import ToolResult
from keelhaul.jobs.packing import unpack_tool_results
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.records import Answered, Waiting
from simulation.agents import read_of
from simulation.checks import require
from simulation.graphs import GraphPromises, GraphWorkload

_WAITS = "no step starts after a call with no result"


class ToolPromises(GraphPromises):
    def __init__(self, cluster, retention_s):
        super().__init__(cluster, retention_s)
        # By call id, which no two jobs share.
        self.results = {}

    def calls_in(self, output):
        """Three in ten of a server's outputs make one call, and one in ten makes two."""
        count = "0123".count(output[-1]) + output.endswith("0") if output[:6] == "output" else 0
        function = FunctionCall("f", "{}")
        return tuple(ToolCall(f"{output}/{n}", "function", function) for n in range(count)) or None

    def call_ids(self, outputs):
        return [call.id for output in outputs for call in self.calls_in(output) or ()]

    def is_held(self, job, step):
        earlier, _ = self.expected(job).views[step]
        return not self.results.keys() >= set(self.call_ids(earlier))

    def awaits_results(self, job):
        due = self.expected(job).views.keys() - self._done.get(job.id, {}).keys()
        return bool(due) and all(self.is_held(job, step) for step in due)

    def is_at_rest(self, job):
        return super().is_at_rest(job) or self.awaits_results(job)

    def prompt_of(self, earlier):
        require(self.results.keys() >= set(self.call_ids(earlier)), _WAITS)
        results = [[self.results[id] for id in self.call_ids([each])] for each in earlier]
        return [text for each, own in zip(earlier, results, strict=True) for text in (each, *own)]

    def note_output(self, job, record):
        super().note_output(job, record)
        require(not self.is_held(job, record.step), _WAITS, job.id)

    def _changed(self, entry, stamped_at):
        if not isinstance(record := entry.record, Answered | Waiting):
            super()._changed(entry, stamped_at)
            return
        job = self.holder(record.key_hash)
        require(job is not None and not job.ended, "an ended job never changes", record)
        if isinstance(record, Waiting):
            require(self.awaits_results(job), "a job that is said to wait can run nothing", job.id)
            self._cluster.counters["waits for results"] += 1
            return
        for result in unpack_tool_results(record.body):
            is_new = result.tool_call_id not in self.results
            is_own = result.tool_call_id in self.call_ids(job.outputs)
            require(is_new and is_own, "a call has one result", job.id)
            self.results[result.tool_call_id] = result.output
        job.appends += 1
        self._cluster.counters["posts committed"] += 1


class ToolWorkload(GraphWorkload):
    make_promises = ToolPromises

    def __init__(self, cluster):
        super().__init__(cluster)
        self._kinds |= {self._post: 30}

    async def _post(self, front, wait_s):
        random, promises = self._random, self._promises
        recent = [promises.jobs[id] for id in self._acknowledged[-8:]]
        if not (callers := [job for job in recent if promises.call_ids(job.outputs)]):
            return
        job = random.choice([job for job in callers if not job.ended] or callers)
        ids = promises.call_ids(job.outputs)[-3:]
        given = {
            id: random.choice("AAAB") for id in random.sample(ids, random.randint(1, len(ids)))
        }

        def has_all():
            return given.items() <= promises.results.items()

        is_repeat, least_version, began_at = has_all(), job.version, self._cluster.timeline.now
        try:
            results = [ToolResult(*each) for each in given.items()]
            rendered = await front.post_results(read_of(job), results)
        except Problem as problem:
            is_rival = any(promises.results.get(id, text) != text for id, text in given.items())
            if problem.code == "conflict":
                holds = (is_rival or job.ended) and not has_all()
                require(holds, "only a rival result conflicts", problem)
            require(not (is_repeat and problem.code == "busy"), "a repeat is never refused")
            raise
        require(has_all(), "an answered post is committed")
        promises.check_shown(rendered, least_version, began_at)
