"""With `quality = "judge"`, holds an output back while a model of the pool grades it.

The judge's request runs on a copy of the step, as a side request does. Whatever befalls it costs
only the grade. An answer that is graded only for a trial's report is committed first.
A router whose slots have moved may pass an output on instead (`ungraded.py`).
"""

import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from keelhaul.jobs.result import StepResult
from keelhaul.routing.attempts import ungraded
from keelhaul.routing.attempts.side_requests import SideRequests
from keelhaul.routing.attempts.starting_over import MOVING_S, may_be_chat
from keelhaul.routing.interface import Completion, Graded
from keelhaul.routing.pool.grades import decoy_for, grade_in
from keelhaul.routing.pool.kept_slot import KeptSlot
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.work import Choice, Run, Step
from keelhaul.routing.server_choice import fitting
from keelhaul.routing.state import RouterState
from keelhaul.routing.statistics.probability import Prospect

# What the judge's prompt adds to the step's prompt and output.
RUBRIC_CHARS = 400
# The share of outputs with which a judge is tested: while it is in doubt, and after that of those
# that it grades anyway and of the rest.
EARLY_TESTS, USED_TESTS, TESTS = 0.15, 0.04, 0.005
# A model's first outputs are all graded, since a grade means nothing until there is a scale.
FIRST_GRADES = 30
# A grade is awaited for `quality_timeout_s`, or for this many times its predicted time if longer.
PATIENCE = 3.0
# In a stop, a chat keeps this many times the predicted time of what a low grade would lead to.
CHAT_MARGIN = 1.5
# The grade of a committed answer is awaited for this long, or for `quality_timeout_s` if longer.
COMMITTED_S = 10.0

# Gets the time, and an output that was held with the time when it ended.
TakeOutput = Callable[[float, Run, Completion, float], None]


@dataclass(slots=True)
class _Held:
    # None for an output that is committed already.
    run: Run | None
    model: ModelState
    output: Completion
    ended_at: float
    until: float
    # How much of a stop must be left after its grade.
    reserve_s: float
    # On the judge.
    choice: Choice
    decoy: Completion | None
    # None while it waits for a slot.
    request: Run | None = None
    grade: float | None = None


class Grading:
    def __init__(self, state: RouterState, sides: SideRequests, take: TakeOutput) -> None:
        self._state, self._sides, self._take = state, sides, take
        self.held: dict[Step, _Held] = {}
        # Those of them that wait for their jobs to move to a router that can grade them.
        self._leaving: set[Step] = set()
        # By judge: those that wait for a slot, which they get before any step.
        self._waiting: dict[ModelState, dict[Step, _Held]] = {}
        self._kept: dict[ModelState, KeptSlot] = {}
        # See `Router.end_grades_by`.
        self.ends_at = math.inf

    def keep_slots(self, slots: Mapping[str, int]) -> None:
        for judge in {model.judge for model in self._state.models if model.judge}:
            if kept := KeptSlot.among(judge, slots):
                self._kept[judge] = kept
        self._return_unneeded_slots()

    def regroup(self) -> None:
        """Call when the slots have changed. A judge that has some again needs none kept."""
        for judge in list(self._kept):
            if any(server.slots for server in judge.servers):
                del self._kept[judge]

    def kept_slots(self) -> dict[str, int]:
        return {kept.server.url: kept.slots_in_use for kept in self._kept.values()}

    def offer(self, step: Step, choices: Sequence[Choice]) -> None:
        """Name the judge of each choice whose output could be graded. A policy may decline it."""
        for choice in choices:
            chars = _chars(step, int(choice.tokens * choice.model.speed.chars_per_token))
            judge = self._judge(step, choice.model, chars)
            if judge is not None and judge.reputation.is_trusted(step.job.tenant):
                choice.judge, choice.judging_s = judge, _seconds(judge, chars)

    def hold(self, now: float, run: Run, output: Completion, ended_at: float) -> bool:
        """False if the output is to go without a grade."""
        held = now, run, output, ended_at
        return self._hold_here(*held) or self._hold_to_leave(*held)

    def _hold_here(self, now: float, run: Run, output: Completion, ended_at: float) -> bool:
        step, job, model = run.step, run.step.job, run.choice.model
        chars = _output_chars(run, output)
        if (judge := self._judge(step, model, chars)) is None:
            return False
        decoy, share = None, TESTS if run.choice.judge is None else USED_TESTS
        if judge.reputation.is_in_doubt(job.tenant):
            share = EARLY_TESTS
        if self._state.rng.random() < share:
            decoy = decoy_for(output, job.task.request.input_text)
        elif not _wants_grade(run, judge):
            return False
        seconds = _seconds(judge, chars)
        # A judge that was slow is tested all the same, or it could never recover.
        delay_s = (
            seconds if decoy is None else 2 * min(seconds, PATIENCE * judge.speed.seconds(chars, 1))
        )
        delay_s += (wait_s := self._slot_wait_s(judge, seconds))
        if reserve_s := _reserve_s(run, output, ended_at, judge):
            # A chat's node may be another, whose stop this router would not hear of.
            is_blind = judge in self._kept and self.ends_at == math.inf
            if is_blind and wait_s > model.config.quality_timeout_s:
                return False
        if now + reserve_s >= self.ends_at:
            return False
        later_s = (job.path_tokens - step.tokens) * self._state.backlog.token_s
        if (spare_s := (job.due_at - now - later_s) / 2) < delay_s:
            return False
        until = now + min(max(model.config.quality_timeout_s, PATIENCE * delay_s), spare_s)
        choice = _choice(judge, run.choice.prospect, seconds)
        self.held[step] = _Held(run, model, output, ended_at, until, reserve_s, choice, decoy)
        self._ask(now, step)
        return True

    def _hold_to_leave(self, now: float, run: Run, output: Completion, ended_at: float) -> bool:
        """A move can lose the output, so none is risked with one that was paid for."""
        job, model = run.step.job, run.choice.model
        if self._state.servers or model.is_paid:
            return False
        judge = _judge_anywhere(run.step, model, _output_chars(run, output))
        if judge is None or not (judge.is_elsewhere and _wants_grade(run, judge)):
            return False
        until = min(job.due_at, job.last_chance_at) - MOVING_S
        if reserve_s := _reserve_s(run, output, ended_at, judge):
            until = min(until, self.ends_at - reserve_s)
        if now >= until:
            return False
        choice = _choice(judge, run.choice.prospect, 0.0)
        self.held[run.step] = _Held(run, model, output, ended_at, until, reserve_s, choice, None)
        self._leaving.add(run.step)
        job.task.stem, job.task.has_output = ungraded.as_stem(run, output, ended_at), False
        return True

    def grade_committed(self, now: float, step: Step, result: StepResult) -> None:
        """`step` is made for this, since the job has ended."""
        job, chars = step.job, _chars(step, len(result.output))
        bases = {each.name: each.base or each.name for each in job.permits.models}
        model = next((m for m in self._state.models if m.name == bases.get(result.model)), None)
        # Its record does not say whether a failure was a server's crash.
        may_crash = any(each.outcome == "failed" for each in result.routing)
        if model is None or may_crash or (judge := self._judge(step, model, chars)) is None:
            return
        has_room = len(self._waiting.get(judge, ())) < judge.slots
        if not (has_room and judge.reputation.is_trusted(job.tenant)) or self.ends_at < math.inf:
            return
        output = Completion(result.output, "stop", result.output_tokens)
        output = replace(output, tool_calls=result.tool_calls)
        prospects = self._state.predictor.quality.prospects(job.forecast, step.index, [judge])
        choice = _choice(judge, prospects[judge], _seconds(judge, chars))
        until = now + max(model.config.quality_timeout_s, COMMITTED_S)
        self.held[step] = _Held(None, model, output, now, until, 0.0, choice, None)
        self._ask(now, step)

    def fill(self, now: float, judge: ModelState) -> None:
        waiting, kept = self._waiting.get(judge), self._kept.get(judge)
        while waiting and (judge.open if kept is None else kept.is_free):
            held = waiting.pop(step := next(iter(waiting)))
            shown = held.output if held.grade is None or held.decoy is None else held.decoy
            chars = _chars(step, len(shown.text))
            # The settings may have changed while it waited.
            if self._judge(step, held.model, chars) is judge:
                server = kept.server if kept else None
                held.request = self._sides.grade(now, step, held.choice, shown, chars, server)
            if held.request is None:
                held.until = now
        if not waiting:
            self._waiting.pop(judge, None)

    def finished(self, now: float, request: Run, reply: Completion) -> None:
        """Call once the judge's request has been released."""
        step, reputation = self._sides.note_end(request), request.choice.model.reputation
        held, grade = self.held[step], grade_in(reply)
        if grade is not None:
            held.request = None
            reputation.note_request(gave_grade=True)
            if held.grade is not None:
                reputation.note_test(step.job.tenant, held.grade, grade)
            else:
                held.grade = grade
                reputation.note_time((now - request.started_at) / request.choice.seconds)
                if held.decoy is not None:
                    self._ask(now, step)
                    return
        self._end(now, step)

    def tick(self, now: float) -> None:
        for step, held in list(self.held.items()):
            has_failed = held.request is not None and not held.request.live
            is_needless = held.run is None and self.ends_at < math.inf
            if (has_failed or now >= held.until) and step in self.held:
                self._end(now, step)
            elif step in self._leaving:
                if self._state.servers:
                    self._end(now, step, is_cut_short=True)
            elif (is_needless or now + held.reserve_s >= self.ends_at) and step in self.held:
                self._end(now, step, is_cut_short=True)
        self._return_unneeded_slots()
        for judge in self._kept:
            self.fill(now, judge)

    def end_waits(self, now: float) -> None:
        """Let go of the outputs whose judge has yet to get a slot, and has none kept."""
        for step, held in list(self.held.items()):
            is_waiting = held.request is None and step in self.held and step not in self._leaving
            if is_waiting and held.choice.model not in self._kept:
                self._end(now, step, is_cut_short=True)

    def drop(self, now: float, step: Step) -> _Held:
        held = self.held.pop(step)
        if step in self._leaving:
            self._leaving.remove(step)
            step.job.task.stem, step.job.task.has_output = None, True
        self._waiting.get(held.choice.model, {}).pop(step, None)
        if held.request is not None and held.request.live:
            self._sides.close(now, held.request)
        return held

    def _slot_wait_s(self, judge: ModelState, grade_s: float) -> float:
        if (kept := self._kept.get(judge)) is None:
            return 0.0 if judge.open else judge.speed.step_s / max(judge.slots, 1)
        # The kept slot makes one grade at a time, once a step has left it.
        ahead = len(self._waiting.get(judge, ())) + (not kept.is_free)
        step_s = judge.speed.step_s / kept.former_slots if kept.awaits_a_step else 0.0
        return step_s + ahead * grade_s

    def _return_unneeded_slots(self) -> None:
        if not self._kept:
            return
        needed = {held.choice.model for s, held in self.held.items() if s not in self._leaving}
        for job in self._state.backlog.jobs.values():
            for run in job.step.runs if job.step and not job.keeps_first_output else ():
                judge = self._judge(run.step, run.choice.model, _chars(run.step, 0))
                if judge is not None and _wants_grade(run, judge):
                    needed.add(judge)
        self._kept = {j: kept for j, kept in self._kept.items() if j in needed and kept.works}

    def _ask(self, now: float, step: Step) -> None:
        held = self.held[step]
        self._waiting.setdefault(held.choice.model, {})[step] = held
        self.fill(now, held.choice.model)

    def _end(self, now: float, step: Step, *, is_cut_short: bool = False) -> None:
        """One that is cut short by a move of slots or a stop may get its grade in another way."""
        hold_again = self._hold_here if step in self._leaving else self._hold_to_leave
        held = self.drop(now, step)
        run, judge = held.run, held.choice.model
        may_retry = is_cut_short and held.grade is None
        if may_retry and run is not None and hold_again(now, run, held.output, held.ended_at):
            return
        if held.request is not None and not is_cut_short:
            judge.reputation.note_request(gave_grade=False)
            if now >= held.until:
                judge.reputation.note_time((now - held.request.started_at) / held.choice.seconds)
        grade = held.grade if judge.reputation.is_trusted(step.job.tenant) else None
        if run is not None:
            run.judge, run.judged_s = judge.name, now - held.ended_at
            self._take(now, run, replace(held.output, quality_score=grade), held.ended_at)
        elif grade is not None:
            self._state.actions.append(Graded(step.job.task, grade))

    def _judge(self, step: Step, model: ModelState, chars: int) -> ModelState | None:
        """The model's judge, if this router can ask it about the step."""
        has_slot = model.judge is not None and (model.judge.slots or model.judge in self._kept)
        return _judge_anywhere(step, model, chars) if has_slot else None


def _judge_anywhere(step: Step, model: ModelState, chars: int) -> ModelState | None:
    """The model's judge, if that may see the step, and can read all of it."""
    judge, job = model.judge, step.job
    if judge is None or job.task.is_background:
        return None
    if chars / judge.speed.prompt_chars_per_token >= judge.config.context_tokens:
        return None
    # A step that may have crashed a server is shown to no more of them than it must be.
    if job.task.request.sends_images(step.request) or step.history.crashes:
        return None
    if job.permits.is_free(job.task.request, step.index):
        return judge
    # Leave to use one of its adapters is no leave to use the model itself.
    is_permitted = any(each.name == judge.name for each in fitting.variants(step, judge))
    return judge if is_permitted else None


def _wants_grade(run: Run, judge: ModelState) -> bool:
    is_first = run.choice.model.scale.total < FIRST_GRADES
    return run.choice.judge is not None or (
        is_first and judge.reputation.is_trusted(run.step.job.tenant)
    )


def _choice(judge: ModelState, prospect: Prospect, seconds: float) -> Choice:
    """A grade is one token, but counts for as many as could be written in its time."""
    return Choice(judge, prospect, 1.0, seconds / judge.speed.token_s, seconds, 1)


def _reserve_s(run: Run, output: Completion, ended_at: float, judge: ModelState) -> float:
    """A chat cannot leave its node, so a stop must outlast its step's starting over."""
    if not may_be_chat(run.task.request):
        return 0.0
    step, first_s = run.step, ended_at - run.started_at
    grade_s = _seconds(judge, _output_chars(run, output))
    second_s = max(first_s, judge.speed.seconds(step.prompt_chars, output.output_tokens))
    return CHAT_MARGIN * (first_s + grade_s + second_s)


def _seconds(judge: ModelState, chars: int) -> float:
    return judge.speed.seconds(chars, 1) * judge.reputation.slowness


def _chars(step: Step, output_chars: int) -> int:
    return step.prompt_chars + output_chars + RUBRIC_CHARS


def _output_chars(run: Run, output: Completion) -> int:
    return _chars(run.step, max(run.streamed_chars, len(output.text)))
