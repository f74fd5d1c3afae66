"""Promises about steps' outputs."""

from collections.abc import Iterator

from keelhaul_chaos.checks.history import CLOCK_SKEW_S, History, Violation, describe


def committed_once(history: History) -> Iterator[Violation]:
    """A committed step never changes, and its output is one request's whole text."""
    for job in history.jobs:
        committed: dict[int, tuple[str, int]] = {}
        whole = {(attempt.step, attempt.output) for attempt in job.attempts}
        for call, view in job.sightings:
            for step, shown in enumerate(zip(view.outputs, view.step_checksums, strict=True)):
                if step not in committed and (step, shown[0]) not in whole:
                    yield job.violation(call.sent, f"no server finished step {step}'s output")
                if committed.setdefault(step, shown) != shown:
                    yield job.violation(call.sent, f"{describe(call)} changed step {step}")


def sees_only_committed(history: History) -> Iterator[Violation]:
    """Every request for a step holds exactly the committed outputs of the steps before it."""
    for job in history.jobs:
        # A job that no client saw end may have committed more, so its requests need only agree.
        chains = [view.outputs for _, view in job.sightings]
        chains += [] if job.ending else [attempt.earlier for attempt in job.attempts]
        committed = job.ending[1].outputs if job.ending else max(chains, key=len, default=[])
        for attempt in job.attempts:
            if attempt.earlier != committed[: attempt.step] and not job.may_be_reborn(
                attempt.start + CLOCK_SKEW_S, history.run.retention_s
            ):
                yield job.violation(
                    attempt.start,
                    f"step {attempt.step} at {attempt.server} saw {attempt.earlier}, "
                    f"but {committed} was committed",
                )
        if job.grade and job.grade.flaw:
            yield job.violation(job.offer.at, job.grade.flaw)
