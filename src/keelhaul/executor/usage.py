"""Counts the tokens of every request to a model server, whether or not its output is kept."""

from collections import Counter
from collections.abc import Collection, Iterable, Sequence
from typing import cast

from keelhaul.config.schema import Cost, Model, with_adapters_filled_in
from keelhaul.executor.run import Branch
from keelhaul.jobs.prompt_size import estimate_tokens
from keelhaul.jobs.result import Hidden
from keelhaul.money.amounts import cost_of
from keelhaul.money.usage import Bill, Tally
from keelhaul.routing.interface import Attempt, Completion
from keelhaul.telemetry.counters import Counters, add, usage_key

# An operator's key may name any tenant, and each pair is a series of metrics.
_MOST_PAIRS = 2000
_OTHER_TENANTS = "(others)"


class Usage:
    def __init__(self, counters: Counters, tally: Tally) -> None:
        self._counters, self._tally = counters, tally
        # By the name of each paid model, and of each of its adapters.
        self._costs: dict[str, Cost] = {}
        # For the tenants that have had a quota.
        self._metered: dict[str, int] = {}

    def meter(self, tenants: Iterable[str]) -> None:
        self._metered = dict.fromkeys(tenants, 0) | self._metered

    def price(self, models: Sequence[Model]) -> None:
        self._costs = {
            each.name: each.cost for each in with_adapters_filled_in(models) if each.cost
        }

    def bill(self, branch: Branch) -> Bill | None:
        """For the branch's chosen result, which its leader counts if it is committed."""
        if (result := branch.result) is None or not result.model:
            return None
        counted, cost = result.prompt_tokens, self._costs.get(result.model)
        shown = None if result.hidden_counts == Hidden.BOTH_COUNTS else counted
        return Bill(
            shown or estimate_tokens(branch.inputs.prompt_chars()),
            result.cached_tokens,
            result.cached_tokens if result.hidden_counts == Hidden.NOTHING else 0,
            result.output_tokens,
            # With no counts, it has been charged as its worst case.
            cost_of(cost, counted, result.output_tokens) if counted and cost is not None else 0,
        )

    def count(self, attempt: Attempt, completion: Completion | None = None) -> None:
        """Call as a request ends. One that no model ran counts for nothing."""
        if attempt.graded is not None:
            add(self._counters.judge_requests, attempt.model)
        branch = cast(Branch, attempt.task)
        if completion is None and attempt.used_tokens is None and not attempt.streamed_chars:
            if attempt.may_have_run:
                # An outage looks just like unseen reasoning. So such requests only make sure that
                # their step's prompt counts once, as it does anyway if the step gets an answer.
                self._meter(branch, estimate_tokens(attempt.prompt_chars), 0)
            return
        counters, tenant = self._counters, branch.run.tenant
        key = self._series(attempt.model, tenant)
        prompt_tokens, output_tokens = _tokens(attempt, completion)
        add(counters.prompt_tokens_used, key, prompt_tokens)
        add(counters.output_tokens_used, key, output_tokens)
        sums = self._tally.of(tenant, attempt.model)
        is_telling = completion is not None and completion.hidden_counts == Hidden.BOTH_COUNTS
        shown = estimate_tokens(attempt.prompt_chars) if is_telling else prompt_tokens
        sums.all_prompt_tokens += shown
        sums.all_output_tokens += output_tokens
        branch.known_prompt_tokens += prompt_tokens
        self._meter(branch, branch.known_prompt_tokens, output_tokens)

    def count_forwarded(self, tenant: str, model: str, tokens: int) -> None:
        """For an embedding or rerank request that was answered."""
        add(self._counters.prompt_tokens_used, key := self._series(model, tenant), tokens)
        add(self._counters.output_tokens_used, key, 0)
        sums = self._tally.of(tenant, model)
        sums.answers += 1
        sums.prompt_tokens += tokens
        sums.all_prompt_tokens += tokens
        if tenant in self._metered:
            self._metered[tenant] += tokens

    def _series(self, model: str, tenant: str) -> str:
        key, pairs = usage_key(model, tenant), self._counters.output_tokens_used
        return key if key in pairs or len(pairs) < _MOST_PAIRS else usage_key(model, _OTHER_TENANTS)

    def _meter(self, branch: Branch, step_prompt_tokens: int, output_tokens: int) -> None:
        prompt_tokens = _unmetered(branch, step_prompt_tokens)
        branch.metered_prompt_tokens += prompt_tokens
        if (tenant := branch.run.tenant) in self._metered:
            self._metered[tenant] += prompt_tokens + output_tokens

    def of(self, tenants: Collection[str], running: Iterable[Attempt]) -> Counter[str]:
        """All that these metered tenants have used, with what their open requests have so far."""
        used = Counter({tenant: self._metered.get(tenant, 0) for tenant in tenants})
        for attempt in running:
            branch = cast(Branch, attempt.task)
            if attempt.streamed_chars and (tenant := branch.run.tenant) in used:
                prompt_tokens, output_tokens = _tokens(attempt, None)
                used[tenant] += _unmetered(branch, branch.known_prompt_tokens + prompt_tokens)
                used[tenant] += output_tokens
        return used


def _unmetered(branch: Branch, step_prompt_tokens: int) -> int:
    """The part of this total for the step that its quota has yet to count."""
    return max(step_prompt_tokens - branch.metered_prompt_tokens, 0)


def _tokens(attempt: Attempt, completion: Completion | None) -> tuple[int, int]:
    """Those of the prompt and of the output. What the server did not count is estimated."""
    if completion is None:
        prompt_tokens, output_tokens = None, estimate_tokens(attempt.streamed_chars)
    else:
        prompt_tokens, output_tokens = completion.prompt_tokens, completion.output_tokens
    if attempt.used_tokens is not None:
        prompt_tokens, counted = attempt.used_tokens
        output_tokens = counted or output_tokens
    return prompt_tokens or estimate_tokens(attempt.prompt_chars), output_tokens
