"""Works out what reports count of a job, once, as it ends."""

import math
from collections.abc import Sequence
from contextlib import suppress

import msgspec
import zstandard
from msgspec.structs import replace

from keelhaul.jobs.lateness import late_s
from keelhaul.jobs.packing import counts_of, unpack_head, unpack_history
from keelhaul.jobs.records import Accepted, Entry, Facts, Failed, Place, StepDone
from keelhaul.jobs.request import DEFAULT_DEADLINE_S, JobRequest
from keelhaul.jobs.row import Row

_UNREADABLE = zstandard.ZstdError, msgspec.DecodeError


def facts_of(accepted: Accepted, history: list[Entry]) -> Facts:
    steps = [entry.record for entry in history if isinstance(entry.record, StepDone)]
    try:
        outputs = [counts_of(step.body) for step in steps]
        return timed(untimed_facts(unpack_head(accepted.body), outputs), accepted, history)
    except _UNREADABLE:
        # The leader is failing the job for this very record, and has logged that. It must still
        # end, and reports must count it.
        known = replace(accepted, deadline_s=accepted.deadline_s or DEFAULT_DEADLINE_S)
        return timed(Facts(accepted.workflow or "", 0, False, {}), known, history)


def workflow_of(accepted: Accepted) -> str | None:
    """Disk format 1 has it only within the request."""
    if not accepted.timeout_s:
        # A job that cannot be read is about to be failed, and must not fail every list until then.
        with suppress(*_UNREADABLE):
            return unpack_head(accepted.body).workflow
    return accepted.workflow


def with_facts(row: Row) -> Row:
    """Fills in what a job that ended under disk format 1 lacks."""
    if row.facts is None and (history := readable_history(row)):
        accepted = history[0].record
        assert isinstance(accepted, Accepted)
        return replace(row, facts=facts_of(accepted, history))
    return row


def readable_history(row: Row) -> list[Entry]:
    """Empty for a deletion, a verdict, a part or a lost job."""
    if row.is_part:
        return []
    try:
        history = unpack_history(row.records)
    except _UNREADABLE:
        return []
    return history if isinstance(history[0].record, Accepted) else []


def place_of(row: Row) -> Place | None:
    """That of a job's shared text. A job that cannot be read does not say."""
    first = next(iter(readable_history(row)), None)
    return first.record.place if first and isinstance(first.record, Accepted) else None


def untimed_facts(request: JobRequest, outputs: Sequence[tuple[str, int]]) -> Facts:
    """The part that an executor knows. Each output is a model's name and its tokens."""
    tokens: dict[str, int] = {}
    for model, count in outputs:
        if model:
            tokens[model] = tokens.get(model, 0) + count
    trial = request.trial.name if request.trial else ""
    return Facts(request.workflow or "", 0, False, tokens, trial)


def late_background_s(history: list[Entry]) -> float:
    """How long after its deadline a background job completed, or 0 for any other job."""
    first, last = history[0].record, history[-1].record
    if not (isinstance(first, Accepted) and first.is_background) or isinstance(last, Failed):
        return 0.0
    return late_s(history, first.deadline_s)


def was_late(row: Row) -> bool:
    """As `Row.is_late`, but also for a background job that a release up to 0.7.0 stored."""
    if row.is_late or not isinstance(row.facts, Facts) or row.facts.is_reported:
        return row.is_late
    return bool((history := readable_history(row)) and late_background_s(history))


def background_facts(workflow: str, late_ms: int = 0) -> Facts:
    """Reports leave such a job out, and lists need to know only whether it was late."""
    return Facts(workflow, late_ms, False, {}, is_reported=False)


def timed(facts: Facts, accepted: Accepted, history: list[Entry]) -> Facts:
    """Add the part that depends on the shard's clock."""
    if accepted.is_background:
        return background_facts(facts.workflow, math.ceil(1000 * late_background_s(history)))
    deadline_s = accepted.deadline_s or unpack_head(accepted.body).time_limits_s[1]
    on_time = not late_s(history, deadline_s) and not isinstance(history[-1].record, Failed)
    ended_s = history[-1].time_s
    return replace(facts, milliseconds=round(1000 * (ended_s - history[0].time_s)), on_time=on_time)
