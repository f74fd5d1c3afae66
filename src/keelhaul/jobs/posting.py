"""The rules for posting the results of tool calls to a job."""

from collections.abc import Sequence

from keelhaul.jobs.history import JobState
from keelhaul.jobs.open_calls import ToolResult
from keelhaul.jobs.packing import pack_tool_results
from keelhaul.jobs.problem import conflict, invalid
from keelhaul.jobs.records import Answered
from keelhaul.jobs.sizes import MAX_OUTPUT_BYTES


def checked_post(job: JobState, results: Sequence[ToolResult]) -> Answered | None:
    """The record of those results that are new, or None if the job has them all."""
    calls, new = job.progress.calls, dict[str, ToolResult]()
    in_steps = {step.tool_call_id for step in job.request.steps}
    for place, result in enumerate(results):
        call_id, field = result.tool_call_id, f"results[{place}]"
        if calls is None or not job.progress.has_call(call_id):
            raise invalid(f"`{field}.tool_call_id` names no tool call that a step has made.")
        if len(result.output.encode(errors="replace")) > MAX_OUTPUT_BYTES:
            limit = f"{MAX_OUTPUT_BYTES >> 20} MiB"
            raise invalid(f"`{field}.output` passes the size limit of {limit}.")
        if (known := calls.posted.get(call_id) or new.get(call_id)) is None:
            new[call_id] = result
        elif not known.is_like(result):
            raise conflict(f"The call of `{field}` has another result.")
    if calls is None or not new:
        return None
    if job.ended:
        raise conflict("The job has ended.")
    # A step that does not see the answering one still needs a result of its own.
    if (new.keys() & in_steps) - {call.id for _, call in job.progress.awaited_calls()}:
        raise conflict("One of the job's steps gives the result of that call.")
    session, accepted = job.request.session, job.accepted
    is_due_with_session = session and session.shares_deadline and session.deadline_s
    body = pack_tool_results(list(new.values()))
    return Answered(accepted.key_hash, accepted.nonce, calls.turns, body, not is_due_with_session)
