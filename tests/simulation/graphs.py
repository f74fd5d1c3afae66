"""The agents workload with parallel steps, items and loops, checked by a model of its own."""

import asyncio
import contextlib
import json

import msgspec

from keelhaul.jobs.packing import unpack_result
from keelhaul.jobs.request import ForEach, Repeat, StepRequest, Until
from keelhaul.jobs.step_ids import item_id, round_id
from simulation.agents import AgentPromises, AgentWorkload, read_of
from simulation.checks import require

# A server's output is "output N", so about half of the rounds end their loop.
_ENDS_A_LOOP = "1"


class Expected:
    """What may run of a job with these committed outputs, worked out afresh and in order."""

    def __init__(self, steps, done):
        # By id: the outputs that it must see and its item, for all that is ready or committed.
        self.views = {}
        # By index, for finished steps: its parts' ids, and its output.
        self._parts, self.outputs = {}, {}
        self._steps, self._done = steps, done
        self._places = {step.name: index for index, step in enumerate(steps)}
        ends = {self._places[s.repeat.start]: n for n, s in enumerate(steps) if s.repeat}
        self._loop_of = {n: first for first, last in ends.items() for n in range(first, last + 1)}
        for index, step in enumerate(steps):
            seen = self._ancestors(index)
            if self._loop_of.get(index, index) != index or not seen <= self._parts.keys():
                continue
            parts = [
                (self._loop_of.get(n, n), k, n) for n in seen for k in range(len(self._parts[n]))
            ]
            earlier = [done[self._parts[n][k]] for _, k, n in sorted(parts)]
            if index in ends:
                self._loop(range(index, ends[index] + 1), earlier)
            elif step.for_each is not None:
                self._items(index, step.for_each, earlier)
            else:
                self.views[index] = earlier, None
                if index in done:
                    self._parts[index], self.outputs[index] = [index], done[index]
        self.is_complete = len(self.outputs) == len(steps)

    def _ancestors(self, index):
        names = self._steps[index].needs
        needs = {index - 1} - {-1} if names is None else {self._places[name] for name in names}
        return needs.union(*map(self._ancestors, needs))

    def _items(self, index, asked, earlier):
        items = json.loads(self.outputs[self._places[asked.step]]) if asked.step else asked.items
        ids = [item_id(index, number) for number in range(len(items))]
        self.views |= {id: (earlier, item) for id, item in zip(ids, items, strict=True)}
        if not ids:
            self.views[index] = earlier, None
        if all(id in self._done for id in ids or [index]):
            texts = [self._done[id] for id in ids]
            self._parts[index], self.outputs[index] = ids, json.dumps(texts, separators=",:")

    def _loop(self, members, earlier):
        most = self._steps[members[-1]].repeat.max
        for turn in range(most):
            for index in members:
                self.views[id := round_id(index, turn)] = earlier, None
                if id not in self._done:
                    return
                earlier = [*earlier, self._done[id]]
            if _ENDS_A_LOOP in earlier[-1]:
                break
        for index in members:
            self._parts[index] = [round_id(index, each) for each in range(turn + 1)]
            self.outputs[index] = self._done[round_id(index, turn)]


class GraphPromises(AgentPromises):
    def __init__(self, cluster, retention_s):
        super().__init__(cluster, retention_s)
        # By job and step id.
        self._done = {}

    def expected(self, job):
        return Expected(self.steps(job), self._done.get(job.id, {}))

    def is_at_rest(self, job):
        return job.ended or (self.is_open(job) and self.expected(job).is_complete)

    def is_whole(self, job):
        return not self.is_open(job) and self.expected(job).is_complete

    def prompt_of(self, earlier):
        return earlier

    def step_requested(self, task):
        view = [result.output for result in task.inputs.earlier], task.inputs.item
        job = self.jobs.get(task.id)
        due = job and self.expected(job).views.get(task.step)
        holds = bool(due) and (self.prompt_of(due[0]), due[1]) == view
        require(holds, "a step sees only committed outputs", task.id)
        output = f"output {next(self._numbers)}"
        self.shown[output] = task.id, task.step
        return output

    def check_outputs_shown(self, job, shown):
        done, outputs = self._done.get(job.id, {}), self.expected(job).outputs
        for index, step in enumerate(shown["steps"]):
            parts = {item_id(index, n): each for n, each in enumerate(step.get("items", ()))}
            parts |= {round_id(index, n): each for n, each in enumerate(step.get("rounds", ()))}
            pairs = [(step, outputs.get(index)), *((parts[id], done.get(id)) for id in parts)]
            holds = all(
                each["status"] == "pending" or each["output"] == text for each, text in pairs
            )
            require(holds, "a read shows committed state only", job.id)
        if shown["version"] == job.version:
            is_waiting = not job.ended and self.is_at_rest(job)
            count = sum(step["status"] != "pending" for step in shown["steps"])
            holds = (count, shown["waiting"]) == (len(outputs), is_waiting)
            require(holds, "a read shows all that is committed", job.id)

    def note_output(self, job, record):
        done, views = self._done.setdefault(job.id, {}), self.expected(job).views
        require(record.step not in done, "each step is committed once", job.id)
        require(record.step in views, "a step runs only after its needs", job.id)
        result = unpack_result(record.body)
        if result.model:
            holds = self.shown[result.output] == (job.id, record.step)
            require(holds, "an output is committed for its own step", job.id)
        self._cluster.counters["steps committed out of order"] += any(
            id < record.step and id not in done for id in views
        )
        done[record.step] = result.output
        job.outputs.append(result.output)


class GraphWorkload(AgentWorkload):
    make_promises = GraphPromises

    def _new_steps(self, most):
        random, steps = self._random, []
        for _ in range(random.randint(0, most)):
            known = ["first", *(step.name for step in steps)]
            needs = random.choice(
                [None, tuple(random.sample(known, random.randint(0, min(len(known), 2))))]
            )
            step = StepRequest("Go on.", name=f"step{next(self._numbers)}", needs=needs)
            steps += random.choice([self._plain, self._with_items, self._loop])(step)
        return tuple(steps)

    def _plain(self, step):
        return [step]

    def _with_items(self, step):
        items = tuple(f"item {n}" for n in range(self._random.randint(0, 4)))
        if self._random.random() < 0.5:
            return [msgspec.structs.replace(step, for_each=ForEach(items))]
        source = StepRequest(name=step.name, needs=step.needs, output=json.dumps(items))
        return [source, StepRequest(name=f"{step.name}_items", for_each=ForEach(step=step.name))]

    def _loop(self, step):
        repeat = Repeat(step.name, Until(contains=_ENDS_A_LOOP), self._random.randint(1, 3))
        if self._random.random() < 0.3:
            return [msgspec.structs.replace(step, repeat=repeat)]
        return [step, StepRequest("Check.", name=f"{step.name}_check", repeat=repeat)]

    async def _watch(self, front, wait_s):
        job = self._promises.jobs[self._acknowledged[-1]]
        watcher = front.drafts.watch(read_of(job))
        with contextlib.closing(watcher), contextlib.suppress(TimeoutError):
            async with asyncio.timeout(2):
                draft = await watcher.next()
            holds = self._promises.shown[draft.text] == (job.id, draft.step)
            require(holds, "a draft is of its own step")
            self._cluster.counters["drafts read"] += 1
