"""One model server on the virtual clock.

All its requests advance at the same rate, so it keeps one clock counted in tokens and each request
is a span on that clock. Prefill is the first part of the span.
"""

from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass
from operator import attrgetter

from keelhaul.routing.interface import Attempt
from keelhaul.sim.world import CHARS_PER_TOKEN, ModelSpec
from keelhaul.sim.world.prefill import Prefill
from keelhaul.sim.world.truth import Outcome
from keelhaul_bench.routing.arrivals import Arrival

_END = attrgetter("ends_at_token")


@dataclass(slots=True, eq=False)
class Request:
    arrival: Arrival
    attempt: Attempt
    step: int
    outcome: Outcome
    prompt_tokens: int
    block_keys: Sequence[int]
    cached_tokens: int = 0
    first_token_at: float = 0.0
    starts_at_token: float = 0.0
    ends_at_token: float = 0.0


class Server:
    def __init__(self, url: str, model: ModelSpec, model_index: int) -> None:
        self.url, self.model, self.model_index = url, model, model_index
        self.running: list[Request] = []
        self.waiting: deque[Request] = deque()
        self.dead = False
        self.slowdown = 1.0
        # What it has lost beyond the other servers of its model.
        self.skill_drop = 0.0
        self.prefill = Prefill(model)
        self.busy_slot_s = 0.0
        self.most_waiting = self.requests = 0
        # Rises with each change, so that a finish scheduled before it can be ignored.
        self.version = 0
        self._tokens = 0.0
        self._at = 0.0
        self._token_s = model.token_s(0)

    def advance(self, now: float) -> None:
        self._tokens += self.prefill.decoding_s(self._at, now) / self._token_s
        self.busy_slot_s += (now - self._at) * len(self.running)
        self._at = now

    def settle(self, now: float) -> tuple[float, Request] | None:
        """After `advance` and a change: fill the slots, and say when and what finishes next."""
        self.version += 1
        batch = min(self.model.slots, len(self.running) + len(self.waiting))
        self._token_s = self.model.token_s(batch) * self.slowdown
        while len(self.running) < batch:
            request = self.waiting.popleft()
            request.cached_tokens, request.first_token_at = self.prefill.start(
                now, request.prompt_tokens, request.block_keys, 1 / self.slowdown
            )
            prefill_s = self.prefill.decoding_s(now, request.first_token_at)
            request.starts_at_token = self._tokens + prefill_s / self._token_s
            request.ends_at_token = request.starts_at_token + request.outcome.tokens
            self.running.append(request)
        if len(self.waiting) > self.most_waiting:
            self.most_waiting = len(self.waiting)
        if not batch:
            return None
        first = min(self.running, key=_END)
        decoding_s = max(0.0, first.ends_at_token - self._tokens) * self._token_s
        return self.prefill.decoded_at(now, decoding_s), first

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
