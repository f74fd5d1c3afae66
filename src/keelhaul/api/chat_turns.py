"""What a chat's job asks of its caller when it must wait for the results of tools.

One job may serve several requests. The first is turn 0, and each later one posts the results of the
calls that the one before was answered with. Everything here follows from the job and the turn, so a
repeat of a request gets the same reply, however far the job has gone since.
"""

from typing import NamedTuple

from msgspec.structs import replace

from keelhaul.api.call_ids import own_call_id
from keelhaul.jobs.messages import ToolCall
from keelhaul.jobs.view import CompletedStep, Job, parts_of


class Asked(NamedTuple):
    """The assistant's message that ends a turn."""

    text: str
    # With the ids that the caller gets, by the ids that the job has.
    calls: dict[str, ToolCall]
    reasoning: str | None
    # A call that `max_tokens` has cut is not among them, so the job cannot go on.
    is_cut: bool


def asked_in(job: Job, turn: int) -> Asked | None:
    """None if that turn has not ended, or ended with the job."""
    wanted = {each.tool_call_id for each in job.tool_results or () if each.turn == turn + 1}
    cut: set[str] = set()
    # A reply stays as it was, even if the job then times out.
    if not wanted and (awaited := job.tool_calls if job.waiting else job.unanswered_calls):
        wanted = {call.id for call in awaited}
        cut = {call.id for call in awaited if call.cut}
    if not wanted:
        return None
    callers = [
        part
        for step in job.steps
        for part in parts_of(step)
        if isinstance(part, CompletedStep) and any(c.id in wanted for c in part.tool_calls or ())
    ]
    calls = {
        call.id: replace(call, id=own_call_id(job.id, call.id))
        for part in callers
        for call in part.tool_calls or ()
        if call.id in wanted and call.id not in cut
    }
    text = "\n\n".join(filter(None, [part.output for part in callers]))
    reasoning = "\n\n".join(filter(None, [part.reasoning for part in callers]))
    return Asked(text, calls, reasoning if calls and reasoning else None, bool(cut))


def has_spent_its_answer(job: Job) -> bool:
    """Whether the step that gives the job's output last made calls whose results it never saw."""
    step = job.steps[job.output_index]
    latest = step.rounds[-1] if step.rounds else step
    posted = {each.tool_call_id for each in job.tool_results or ()}
    return isinstance(latest, CompletedStep) and any(
        c.id in posted for c in latest.tool_calls or ()
    )
