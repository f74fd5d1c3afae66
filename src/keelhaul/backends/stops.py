"""Find out whether a step's `stop` ended a model's reasoning, on a server that does not say.

Where a chat template opens the block, reasoning that was stopped has no tag at all, just like an
answer that came without reasoning. The same request without `stop` shows which the model writes.
"""

from msgspec.structs import replace

from keelhaul.backends.answer import Answer
from keelhaul.backends.exchange import FetchError, fetch
from keelhaul.backends.faults import AttemptError, status_error
from keelhaul.backends.pool import ConnectionPool, route
from keelhaul.backends.prompt import chat_body
from keelhaul.backends.reasoning import after_reasoning
from keelhaul.backends.stream import Stream
from keelhaul.routing.interface import Fault

# The router does not watch this request. It gets so long, and so many times what the output took.
_LEAST_S = 30.0
_TIMES_AS_LONG = 10


async def require_no_stopped_reasoning(pool: ConnectionPool, stream: Stream) -> None:
    """Raises AttemptError if the output was reasoning, or if that cannot be ruled out."""
    step, model = stream.prompt.step, stream.model
    assert model.reasoning_tag is not None and step.sampling is not None
    sampling = {name: value for name, value in step.sampling.items() if name != "stop"}
    prompt = replace(stream.prompt, step=replace(step, sampling=sampling))
    target = route("POST", stream.attempt.server, "/chat/completions", model.api_key)
    took_s = (stream.attempt.last_heard_at or 0.0) - (stream.attempt.first_heard_at or 0.0)
    request = chat_body(prompt, model, stream.dialect)
    try:
        status, body = await fetch(pool, target, request, _LEAST_S + _TIMES_AS_LONG * took_s)
    except FetchError as error:
        raise AttemptError(Fault.BROKEN, "the request without stop failed", str(error)) from None
    if status != 200:
        raise status_error(status, body)
    answer = Answer(prompt, model, stream.dialect)
    answer.read_last(bytearray(body))
    if answer.content.lstrip().startswith(f"<{model.reasoning_tag}>"):
        return
    if after_reasoning(answer.content, model.reasoning_tag) is not None:
        raise AttemptError(
            Fault.UNUSABLE, "the output was all reasoning, which the step's stop ended"
        )
    if answer.completion().finish_reason == "length":
        raise AttemptError(Fault.UNUSABLE, "the output may be reasoning that the step's stop ended")
