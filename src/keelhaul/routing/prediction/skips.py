"""Learns how often each kind of conditional step is skipped."""

from keelhaul.jobs.request import JobRequest
from keelhaul.jobs.result import SKIPPED, StepResult

MEMORY = 100
# Tenants choose their own labels, so their number needs a bound.
MOST_KINDS = 4096


class Skips:
    def __init__(self) -> None:
        # By workflow and kind: the share that ran, and from how many steps that is known.
        self._ran: dict[tuple[str | None, str], tuple[float, int]] = {}

    def observe(self, request: JobRequest, index: int, result: StepResult) -> None:
        step = request.steps[index]
        if step.skip_if is None:
            return
        # It goes to the back, so that the kind that was seen longest ago is the one forgotten.
        share, count = self._ran.pop((request.workflow, step.kind), (1.0, 1))
        count = min(count + 1, MEMORY)
        share += ((result.finish_reason != SKIPPED) - share) / count
        self._ran[request.workflow, step.kind] = share, count
        if len(self._ran) > MOST_KINDS:
            del self._ran[next(iter(self._ran))]

    def expected(self, request: JobRequest, first: int, tokens: list[float]) -> list[float]:
        """The lengths of the steps from `first` on, each times its chance of using a server."""
        expected = []
        for step, length in zip(request.steps[first:], tokens, strict=True):
            share = 1.0 if step.output is None else 0.0
            if step.skip_if is not None:
                share *= self._ran.get((request.workflow, step.kind), (1.0, 1))[0]
            expected.append(max(share * length, 1.0))
        return expected
