"""Works out what reports count of a job, once, as it ends."""

import msgspec
import zstandard

from keelhaul.jobs.packing import model_and_tokens, unpack_request
from keelhaul.jobs.records import Accepted, Appended, Entry, Facts, Failed, StepDone
from keelhaul.jobs.request import DEFAULT_DEADLINE_S


def facts_of(accepted: Accepted, history: list[Entry]) -> Facts | None:
    """None for a job that is being failed because its records cannot be read."""
    tokens: dict[str, int] = {}
    due_from_s, ended_s = history[0].time_s, history[-1].time_s
    try:
        request = unpack_request(accepted.body)
        for entry in history:
            if isinstance(record := entry.record, StepDone):
                model, count = model_and_tokens(record.body)
                if model:
                    tokens[model] = tokens.get(model, 0) + count
            elif isinstance(record, Appended) and record.count:
                due_from_s = entry.time_s
    except (zstandard.ZstdError, msgspec.DecodeError):
        return None
    is_early = ended_s - due_from_s <= (request.deadline_s or DEFAULT_DEADLINE_S)
    on_time = is_early and not isinstance(history[-1].record, Failed)
    milliseconds = round(1000 * (ended_s - history[0].time_s))
    return Facts(request.workflow or "", milliseconds, on_time, tokens)
