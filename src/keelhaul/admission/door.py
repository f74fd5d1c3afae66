"""Refuses a flood in the process that it arrives at, where a refusal costs least.

This is adaptive throttling. Each refusal says how many offers its leader wants to see for each job
that it admits. A tenant's offers beyond that get the same refusal here, at once, if they are like
the job that was refused.
"""

import random
from collections.abc import Hashable
from dataclasses import dataclass

from keelhaul.admission.refusal import Refusal
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.prompt_size import PromptSize
from keelhaul.jobs.request import JobRequest
from keelhaul.jobs.sampling import extra_options

# Submissions are forwarded as if this many more jobs had been admitted, so that new room is soon
# found.
_PROBING_JOBS = 4
_HALF_LIFE_S = 0.25
# A sparing door lets through twice what is admitted once none of that has been refused for so long.
_DOUBLING_S = 1.0
# It always lets through this share more, or chance would leave some of the room unused.
_LEAST_SURPLUS = 0.15


@dataclass(slots=True)
class _Lately:
    refusal: Refusal
    offers_wanted: float
    admitted: float = 0.0
    # When an offer that was let through was last refused.
    refused_at: float = 0.0
    refused: float = 0.0


def likeness(request: JobRequest) -> Hashable:
    """What decides the models that a job can use, and how long it can wait for them.

    Its trial is left out. With an allowance of its own, that would take more than its share.
    """
    timeout_s, deadline_s = request.time_limits_s
    bounds: set[Hashable] = set()
    prompt_chars = 0 if request.steps else request.input_chars
    most_tokens = given_chars = parts = 0
    has_format = may_grow = False
    # Every offer pays for this, so the steps are gone through only once.
    for step in request.steps:
        extras = extra_options(step.sampling) if step.sampling else ()
        bounds.add((step.min_model, step.max_model, step.models, *extras))
        most_tokens = max(most_tokens, step.max_tokens or 0)
        prompt_chars = max(prompt_chars, PromptSize.of(request, step).own_chars)
        given_chars += len(step.output or "")
        parts += 1 + len(step.for_each.items or ()) if step.for_each else 1
        has_format |= step.response_format is not None
        # A loop, or items from an output, may be far more work than its one step suggests.
        may_grow |= step.repeat is not None or bool(step.for_each and step.for_each.step)
    sizes = timeout_s, deadline_s, (prompt_chars + given_chars) >> 10, most_tokens, parts
    has_deadline = request.deadline_s is not None
    return (
        frozenset(bounds),
        request.messages is not None and any(map(request.sends_images, request.steps)),
        request.live,
        request.open,
        may_grow,
        request.continues_a_session,
        has_deadline,
        has_format,
        *[int(size).bit_length() for size in sizes],
    )


class Door:
    def __init__(self, *, is_sparing: bool = False) -> None:
        """A sparing door lets through only enough to find new room, and gives routers no choice."""
        self._is_sparing = is_sparing
        # This holds only the senders that were refused lately.
        self._senders: dict[Hashable, _Lately] = {}
        self._aged_at = 0.0

    def refusal(self, now: float, sender: Hashable) -> Refusal | None:
        if now - self._aged_at >= _HALF_LIFE_S:
            self._age(now)
        if (lately := self._senders.get(sender)) is None:
            return None
        if self._is_sparing:
            share = min(_LEAST_SURPLUS + (now - lately.refused_at) / _DOUBLING_S, 1.0)
            surplus = share * (lately.admitted + 1)
        else:
            surplus = (lately.offers_wanted - 1) * (lately.admitted + _PROBING_JOBS)
        passed = lately.admitted + surplus
        if random.random() * (lately.admitted + lately.refused) < passed:
            return None
        lately.refused += 1
        return lately.refusal

    def has_refused(self, sender: Hashable) -> bool:
        """Whether it may still refuse this sender."""
        return sender in self._senders

    def admitted(self, sender: Hashable) -> None:
        if (lately := self._senders.get(sender)) is not None:
            lately.admitted += 1

    def refused(self, now: float, sender: Hashable, busy: Problem) -> None:
        refusal = Refusal(busy.detail, busy.retry_after_s, over_share=busy.status == 429)
        lately = self._senders.setdefault(sender, _Lately(refusal, busy.offers_wanted))
        lately.refusal, lately.offers_wanted, lately.refused_at = refusal, busy.offers_wanted, now
        lately.refused += 1

    def _age(self, now: float) -> None:
        kept = 0.5 ** ((now - self._aged_at) / _HALF_LIFE_S)
        self._aged_at = now
        for lately in self._senders.values():
            lately.admitted *= kept
            lately.refused *= kept
        self._senders = {s: lately for s, lately in self._senders.items() if lately.refused >= 0.1}
