"""Routes a call of a session as a step of the whole.

The session is restated as one job: the steps of the earlier calls, which are judged again from
their records, then the call's own, then those that are expected. Nothing is kept between calls.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from keelhaul.jobs.progress import JobProgress
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.jobs.result import Decision, StepResult
from keelhaul.jobs.sessions import EarlierStep
from keelhaul.routing.interface import Task
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.work import LEAST_DEADLINE_S, TIMEOUT_MARGIN, RoutedJob
from keelhaul.routing.prediction.calls_left import CallsLeft, LaterCall, usual_bounds
from keelhaul.routing.predictor import Predictor
from keelhaul.routing.server_choice import fitting
from keelhaul.routing.statistics.forecast import Forecast

# Each earlier step takes time to judge again, and the latest say the most.
RECALLED_STEPS = 8
# Calls from this depth on are taken to be alike.
DEEPEST = 8
# With fewer steps than this still expected, a call is taken to be the last.
LEAST_LATER_STEPS = 0.15
MOST_LATER_STEPS = 64
# The waits between later calls may take at most this part of the time that is left.
MOST_PAUSED = 0.7
_ANY_STEP = StepRequest()


class Sessions:
    def __init__(self, predictor: Predictor) -> None:
        self._predictor = predictor
        self.calls_left = CallsLeft()

    def forecast(self, now: float, task: Task) -> Forecast:
        """Its steps are the call's own, and then those of `Forecast.later`."""
        request = task.request
        assert request.session is not None
        earlier = request.session.earlier[-RECALLED_STEPS:]
        kinds, shares = _later_steps(calls := self._later_calls(now, task))
        forecast = self._predictor.forecast(_as_one_job(task, earlier, kinds))
        results = [_result(step) for step in earlier]
        if (unlabelled := forecast.unlabelled) is not None:
            # Labels say nothing of lengths, so the two share those. They must be recalled once.
            unlabelled.size, unlabelled.wordiness = forecast.size.copy(), {}
        for each in filter(None, (forecast, forecast.unlabelled)):
            self._predictor.recall(each, results)
        forecast.leave_out(len(earlier))
        if unlabelled is not None:
            unlabelled.size, unlabelled.wordiness = forecast.size, forecast.wordiness
        forecast.later, forecast.later_bounds = shares, usual_bounds(calls)
        return forecast

    def observe(self, now: float, job: RoutedJob, models: Sequence[ModelState]) -> None:
        """The job has been accepted."""
        if (request := job.task.request).session is None:
            return
        # A call with a limit of its own, or in the background, cannot make its session late.
        is_awaited = _is_due_with_session(request) and not job.task.is_background
        bounds = [
            tuple([model.name for model in permitted])
            for index, step in enumerate(request.steps)
            if len(permitted := fitting.permitted_models(job, index, models)) < len(models)
            and not step.may_be_local
        ]
        self.calls_left.observe(now, request, bounds if is_awaited else ())

    def later_tokens(self, task: Task, forecast: Forecast) -> list[float]:
        own = len(task.request.steps)
        steps = (_ANY_STEP,) * (own + len(forecast.later))
        tokens = self._predictor.lengths.step_tokens(forecast, steps, own)
        return [share * each for share, each in zip(forecast.later, tokens, strict=True)]

    def pace(self, now: float, job: RoutedJob) -> None:
        """Give a new job the turn and the time that the whole would have."""
        request, accepted_at = job.task.request, job.task.accepted_at
        call = request.session
        assert call is not None
        if not _is_due_with_session(request):
            return
        left_s = request.time_limits_s[1]
        paused_s = sum([each.chance * each.pause_s for each in self._later_calls(now, job.task)])
        job.due_at = accepted_at + left_s - min(paused_s, MOST_PAUSED * max(left_s, 0.0))
        if call.shares_deadline:
            job.began_at = accepted_at - call.elapsed_s
        if not job.task.is_background:
            job.deadline_s = max(job.due_at - job.began_at, LEAST_DEADLINE_S)
        job.most_remaining_tokens += sum([step.output_tokens for step in call.earlier])

    def _later_calls(self, now: float, task: Task) -> list[LaterCall]:
        if task.progress.is_chain and _is_due_with_session(task.request):
            return self.calls_left.ahead(now, task.request)
        return []


def with_earlier_calls(task: Task) -> Task:
    """A completed call as the end of one job, so that its feedback teaches about all of that."""
    assert task.request.session is not None
    earlier = task.request.session.earlier
    whole = _as_one_job(task, earlier, ())
    # The restated job lacks the results of tools, and would wait for them after a call.
    own = [replace(result, tool_calls=None) for result in task.results]
    whole.progress = JobProgress(whole.request, [*map(_result, earlier), *own])
    return whole


def _is_due_with_session(request: JobRequest) -> bool:
    """False if the call has a limit of its own, toward which later calls do not count."""
    assert request.session is not None
    has_own = request.open or (
        request.deadline_s is not None and not request.session.shares_deadline
    )
    return not has_own and request.time_limits_s[1] <= TIMEOUT_MARGIN * request.longest_s


def _later_steps(calls: Sequence[LaterCall]) -> tuple[list[str], tuple[float, ...]]:
    """The kinds of about as many steps as are expected, and how much of a step each stands for."""
    expected = sum([call.chance * call.steps for call in calls])
    if expected < LEAST_LATER_STEPS:
        return [], ()
    count = min(max(round(expected), 1), MOST_LATER_STEPS)
    kinds = [calls[index * min(len(calls), count) // count].kind for index in range(count)]
    return kinds, (expected / count,) * count


def _as_one_job(task: Task, earlier: Sequence[EarlierStep], later: Sequence[str]) -> Task:
    request = task.request
    call = request.session
    assert call is not None
    steps = [step_at(request, step.kind, step.depth) for step in earlier]
    steps += [step_at(request, step.kind, call.depth) for step in request.steps]
    steps += [step_at(request, kind, depth) for depth, kind in enumerate(later, call.depth + 1)]
    deadline_s = call.deadline_s if call.shares_deadline else request.deadline_s
    whole = replace(request, steps=tuple(steps), deadline_s=deadline_s, output_from=None)
    return Task(task.id, whole, task.accepted_at)


def step_at(request: JobRequest, kind: str, depth: int) -> StepRequest:
    """Calls with no labels differ only in their depth, which stands in for an instruction."""
    return StepRequest(f"\0call {min(depth, DEEPEST)}", kind, tools=request.steps[0].tools)


def _result(step: EarlierStep) -> StepResult:
    last = len(step.outputs) - 1
    routing = [
        Decision(
            model,
            "",
            "",
            "committed" if index == last else "outscored",
            0.0,
            0.0,
            quality_score=score,
            answer=answer,
        )
        for index, (model, score, answer) in enumerate(step.outputs)
    ]
    model, score, _ = step.outputs[last]
    return StepResult("", model, score, step.output_tokens, "stop", last + 1, tuple(routing))
