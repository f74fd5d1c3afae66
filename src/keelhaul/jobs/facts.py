"""Works out what reports count of a job, once, as it ends."""

import logging
from collections.abc import Iterable

import msgspec
import zstandard
from msgspec.structs import replace

from keelhaul.jobs.packing import model_and_tokens, unpack_request
from keelhaul.jobs.records import Accepted, Appended, Entry, Facts, Failed, StepDone
from keelhaul.jobs.request import DEFAULT_DEADLINE_S, JobRequest

_log = logging.getLogger(__name__)


def facts_of(accepted: Accepted, history: list[Entry]) -> Facts:
    steps = [entry.record for entry in history if isinstance(entry.record, StepDone)]
    try:
        outputs = [model_and_tokens(step.body) for step in steps]
        return timed(untimed_facts(unpack_request(accepted.body), outputs), accepted, history)
    except (zstandard.ZstdError, msgspec.DecodeError) as error:
        # The job is being failed for this very record. That must work, and reports must count it.
        cause = type(error).__name__
        _log.error("a job's record cannot be read", extra={"job": accepted.job_id, "cause": cause})
        known = replace(accepted, deadline_s=accepted.deadline_s or DEFAULT_DEADLINE_S)
        return timed(Facts(accepted.workflow or "", 0, False, {}), known, history)


def untimed_facts(request: JobRequest, outputs: Iterable[tuple[str, int]]) -> Facts:
    """The part that an executor knows. Each output is a model's name and a count of tokens."""
    tokens: dict[str, int] = {}
    for model, count in outputs:
        if model:
            tokens[model] = tokens.get(model, 0) + count
    return Facts(
        request.workflow or "", 0, False, tokens, request.trial.name if request.trial else ""
    )


def timed(facts: Facts, accepted: Accepted, history: list[Entry]) -> Facts:
    """Add the part that depends on the shard's clock."""
    if accepted.is_background:
        return Facts(facts.workflow, 0, False, {}, is_reported=False)
    due_from_s, ended_s = history[0].time_s, history[-1].time_s
    for entry in history if accepted.open_steps else ():
        if isinstance(entry.record, Appended) and entry.record.count:
            due_from_s = entry.time_s
    deadline_s = accepted.deadline_s or unpack_request(accepted.body).time_limits_s[1]
    is_early = ended_s - due_from_s <= deadline_s
    on_time = is_early and not isinstance(history[-1].record, Failed)
    return replace(facts, milliseconds=round(1000 * (ended_s - history[0].time_s)), on_time=on_time)
