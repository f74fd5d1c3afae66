"""Ask the user's own service how good an output is."""

import json

import msgspec

from keelhaul.backends.answer import valid_score
from keelhaul.backends.exchange import FetchError, fetch
from keelhaul.backends.pool import Pool, route
from keelhaul.backends.prompt import current_step
from keelhaul.routing.interface import Attempt

# The attempt is silent meanwhile, and a longer silence would look like a hung server.
SCORING_TIMEOUT_S = 2.0


def scoring_body(attempt: Attempt, output: str) -> bytes:
    task = attempt.task
    step = current_step(task)
    return msgspec.json.encode(
        {
            "job": task.id,
            "tenant": task.request.tenant,
            "workflow": task.request.workflow,
            "kind": step.kind,
            "model": attempt.model,
            "input": task.request.input_text,
            "messages": task.request.messages,
            "earlier_outputs": [result.output for result in task.results],
            "instruction": step.instruction,
            "output": output,
        }
    )


async def fetch_score(pool: Pool, url: str, body: bytes) -> float:
    """Raises FetchError."""
    status, reply = await fetch(pool, route("POST", url, "", None), body, SCORING_TIMEOUT_S)
    if status != 200:
        raise FetchError(f"HTTP {status}")
    try:
        score = valid_score(json.loads(reply)["quality_score"])
    except (ValueError, LookupError, TypeError, RecursionError):
        score = None
    if score is None:
        raise FetchError('the reply is not {"quality_score": a number from 0 to 1}')
    return score
