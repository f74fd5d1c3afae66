"""Counts the tokens of every request to a model server, whether or not its output is kept."""

from typing import cast

from keelhaul.executor.run import Branch
from keelhaul.jobs.prompt_size import estimate_tokens
from keelhaul.routing.interface import Attempt, Completion
from keelhaul.telemetry.counters import Counters, add, usage_key

# An operator's key may name any tenant, and each pair is a series of metrics.
_MOST_PAIRS = 2000
_OTHER_TENANTS = "(others)"


def count_usage(counters: Counters, attempt: Attempt, completion: Completion | None = None) -> None:
    """What the server did not count is estimated. A request with no token counts for nothing."""
    if attempt.graded is not None:
        add(counters.judge_requests, attempt.model)
    if completion is None and not attempt.streamed_chars:
        return
    run = cast(Branch, attempt.task).run
    key = usage_key(attempt.model, run.tenant)
    if key not in counters.output_tokens_used and len(counters.output_tokens_used) >= _MOST_PAIRS:
        key = usage_key(attempt.model, _OTHER_TENANTS)
    if completion is None or (prompt_tokens := completion.prompt_tokens) is None:
        prompt_tokens = estimate_tokens(attempt.prompt_chars)
    output_tokens = estimate_tokens(attempt.streamed_chars)
    add(counters.prompt_tokens_used, key, prompt_tokens)
    add(counters.output_tokens_used, key, completion.output_tokens if completion else output_tokens)
