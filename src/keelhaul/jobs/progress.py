"""Which of a job's steps are committed, which may run, and what each of those sees."""

from collections.abc import Iterable, Sequence

from keelhaul.jobs.inputs import Inputs
from keelhaul.jobs.request import JobRequest
from keelhaul.jobs.result import StepResult
from keelhaul.jobs.step_ids import StepId


class JobProgress:
    """All of it follows from the request and the committed outputs, in whatever process."""

    __slots__ = ("_results", "outputs", "request")

    def __init__(self, request: JobRequest, outputs: Iterable[StepResult] = ()) -> None:
        """Each of `outputs` is committed for the first step that is ready by then."""
        self.request = request
        # In the order of their commits.
        self.outputs: dict[StepId, StepResult] = {}
        self._results: list[StepResult] = []
        for output in outputs:
            self.commit(self.ready()[0], output)

    @property
    def results(self) -> Sequence[StepResult]:
        """Those of the finished steps, in the job's order."""
        return tuple(self._results)

    @property
    def is_complete(self) -> bool:
        """Whether every step is finished. An open job may get more."""
        return len(self._results) == len(self.request.steps)

    def ready(self) -> list[StepId]:
        """What is not committed, though all that it needs is."""
        return [] if self.is_complete else [len(self._results)]

    def inputs(self, step: StepId) -> Inputs:
        steps, earlier = self.request.steps, self._results[:step]
        return Inputs.of(self.request, step, steps[:step], earlier)

    def finished_with(self, step: StepId, result: StepResult) -> int:
        """How many steps from the first on are sure to be finished once this is committed."""
        return step + 1

    def commit(self, step: StepId, result: StepResult) -> list[StepId]:
        """Returns what has become ready."""
        self.outputs[step] = result
        self._results.append(result)
        return self.ready()

    def extend(self, request: JobRequest) -> list[StepId]:
        """Take the request as an append has left it. Returns what has become ready."""
        was_complete, self.request = self.is_complete, request
        return self.ready() if was_complete else []
