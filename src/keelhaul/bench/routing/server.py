"""One model server on the virtual clock.

All its requests advance at the same rate, so it keeps one clock counted in tokens and each request
is a span on that clock. Prefill is the first part of the span.
"""

from collections import deque
from dataclasses import dataclass
from operator import attrgetter

from keelhaul.bench.routing.arrivals import Arrival
from keelhaul.routing.interface import Attempt
from keelhaul.sim.world import CHARS_PER_TOKEN, Tier
from keelhaul.sim.world.truth import Outcome

_END = attrgetter("ends_at_token")


@dataclass(slots=True, eq=False)
class Request:
    arrival: Arrival
    attempt: Attempt
    outcome: Outcome
    prompt_tokens: int
    first_token_at: float = 0.0
    starts_at_token: float = 0.0
    ends_at_token: float = 0.0


class Server:
    def __init__(self, url: str, tier: Tier, tier_index: int) -> None:
        self.url, self.tier, self.tier_index = url, tier, tier_index
        self.running: list[Request] = []
        self.waiting: deque[Request] = deque()
        self.dead = False
        self.slowdown = 1.0
        self.busy_slot_s = 0.0
        self.most_waiting = 0
        # Rises with each change, so that a finish scheduled before it can be ignored.
        self.version = 0
        self._tokens = 0.0
        self._at = 0.0
        self._token_s = tier.token_s(0)

    def advance(self, now: float) -> None:
        elapsed, self._at = now - self._at, now
        self._tokens += elapsed / self._token_s
        self.busy_slot_s += elapsed * len(self.running)

    def settle(self, now: float) -> tuple[float, Request] | None:
        """After `advance` and a change: fill the slots, and say when and what finishes next."""
        self.version += 1
        batch = min(self.tier.slots, len(self.running) + len(self.waiting))
        self._token_s = self.tier.token_s(batch) * self.slowdown
        while len(self.running) < batch:
            request = self.waiting.popleft()
            prefill_s = self.tier.prefill_s(request.prompt_tokens) * self.slowdown
            request.first_token_at = now + prefill_s
            request.starts_at_token = self._tokens + prefill_s / self._token_s
            request.ends_at_token = request.starts_at_token + request.outcome.tokens
            self.running.append(request)
        if len(self.waiting) > self.most_waiting:
            self.most_waiting = len(self.waiting)
        if not batch:
            return None
        first = min(self.running, key=_END)
        return now + max(0.0, first.ends_at_token - self._tokens) * self._token_s, first

    def stream(self, now: float) -> None:
        """Show each attempt's progress, as the reader of a real stream would."""
        self.advance(now)
        clock = self._tokens
        for request in self.running:
            tokens = int(clock - request.starts_at_token)
            if tokens > 0:
                attempt = request.attempt
                attempt.streamed_chars = tokens * CHARS_PER_TOKEN
                attempt.last_heard_at = now
                if attempt.first_heard_at is None:
                    attempt.first_heard_at = min(now, request.first_token_at)
