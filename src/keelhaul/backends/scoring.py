"""Ask the user's own service how good an output is."""

import json

import msgspec

from keelhaul.backends.answer import valid_score
from keelhaul.backends.exchange import FetchError, fetch
from keelhaul.backends.pool import ConnectionPool, route
from keelhaul.backends.prompt import Prompt
from keelhaul.routing.interface import Completion


def scoring_body(prompt: Prompt, model_name: str, completion: Completion) -> bytes:
    request = prompt.request
    return msgspec.json.encode(
        {
            "job": prompt.job_id,
            "tenant": request.tenant,
            "workflow": request.workflow,
            "metadata": request.metadata,
            "kind": prompt.step.kind,
            "model": model_name,
            "input": request.input_text,
            "messages": request.messages and [each.without_images() for each in request.messages],
            "earlier_outputs": [result.output for result in prompt.earlier],
            "instruction": prompt.step.instruction,
            **({} if (item := prompt.inputs.item) is None else {"item": item}),
            "output": completion.text,
            "tool_calls": completion.tool_calls,
        }
    )


async def fetch_score(pool: ConnectionPool, url: str, body: bytes, timeout_s: float) -> float:
    """Raises FetchError."""
    status, reply = await fetch(pool, route("POST", url, "", None), body, timeout_s)
    if status != 200:
        raise FetchError(f"HTTP {status}")
    try:
        score = valid_score(json.loads(reply)["quality_score"])
    except (ValueError, LookupError, TypeError, RecursionError):
        score = None
    if score is None:
        raise FetchError('the reply is not {"quality_score": a number from 0 to 1}')
    return score
