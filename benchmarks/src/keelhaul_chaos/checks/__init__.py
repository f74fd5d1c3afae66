"""The promises. Each is a function that yields the ways in which a record breaks it."""

from collections.abc import Callable, Iterator

from keelhaul_chaos.checks import lists, pool, reads, steps, submits, timing
from keelhaul_chaos.checks.history import History, Violation

Check = Callable[[History], Iterator[Violation]]


def did_work(history: History) -> Iterator[Violation]:
    """The run completed jobs, so that the other checks had something to judge."""
    if not any(job.ending and job.ending[1].status == "completed" for job in history.jobs):
        yield Violation(history.run.start, "run", "no job completed")


PROMISES: tuple[Check, ...] = (
    did_work,
    submits.never_lost,
    submits.needs_majority,
    submits.refusal_creates_nothing,
    submits.busy_has_cause,
    submits.one_job_a_key,
    submits.cancelling_ends,
    submits.tags_cover_their_jobs,
    steps.committed_once,
    steps.sees_only_committed,
    reads.never_backward,
    reads.coherent,
    reads.no_false_404,
    reads.retention_ends,
    reads.deletion_holds,
    reads.feedback_is_kept,
    reads.tenants_apart,
    reads.events_rise,
    lists.lists_are_whole,
    lists.lists_are_current,
    lists.feed_is_exact,
    timing.always_answered,
    timing.documented_replies,
    timing.time_outs_on_time,
    timing.majority_serves,
    timing.recovers_unaided,
    timing.exits_cleanly,
    pool.released_in_time,
    pool.pool_is_honest,
    pool.nodes_shown_truly,
    pool.nothing_left,
)


def check(history: History, extra: tuple[Check, ...] = ()) -> dict[str, list[Violation]]:
    """Each check's violations, earliest first, under the check's name."""
    return {promise.__name__: sorted(promise(history)) for promise in (*PROMISES, *extra)}
