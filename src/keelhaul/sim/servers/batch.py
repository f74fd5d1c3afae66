"""The timing of one server: a slot limit, prefill, and a token rate shared by the batch."""

import asyncio
import heapq
import itertools
import math
from collections import deque
from typing import Protocol

from keelhaul.sim.servers.chat import Prompt
from keelhaul.sim.world import ModelSpec
from keelhaul.sim.world.prefill import Prefill

# A chunk in mid-stream is delayed to a multiple of this time, so that one wake-up serves many. A
# stream's last chunk is never delayed.
GRID_S = 0.01
# Timers are only this exact.
TIMER_S = 0.001


class Generation(Protocol):
    tokens: int
    reasoning_tokens: int
    prompt: Prompt
    # The batch sets this when the generation gets a slot.
    cached_tokens: int

    def reach(self, tokens: int) -> None:
        """This many tokens exist by now."""


class Batch:
    """All streams decode at one rate, so one clock, counted in tokens, and one timer serve all."""

    def __init__(self, model: ModelSpec, chunk: int) -> None:
        self._model = model
        self._prefill = Prefill(model)
        self._chunk = chunk
        self._intervals: dict[Generation, int] = {}
        self._loop = asyncio.get_running_loop()
        self._waiting: deque[Generation] = deque()
        self._prefilling: dict[Generation, asyncio.TimerHandle] = {}
        # The token clock's reading when each began to decode.
        self._decoding: dict[Generation, float] = {}
        self._chunks_due: list[tuple[float, int, int, Generation]] = []
        self._order = itertools.count()
        self._first_end = math.inf
        self._clock = 0.0
        self._clock_read_at = self._loop.time()
        self._speed = 1.0
        self._rate = 0.0
        self._timer: asyncio.TimerHandle | None = None

    @property
    def running(self) -> int:
        return len(self._prefilling) + len(self._decoding)

    def add(self, generation: Generation, interval: int | None = None) -> None:
        """As in vLLM, `interval` only lengthens chunks, and does not delay the first."""
        self._intervals[generation] = max(interval or 1, self._chunk)
        self._waiting.append(generation)
        self._recompose()

    def remove(self, generation: Generation) -> None:
        del self._intervals[generation]
        if timer := self._prefilling.pop(generation, None):
            timer.cancel()
        elif self._decoding.pop(generation, None) is None:
            self._waiting.remove(generation)
        self._recompose()

    def set_speed(self, speed: float) -> None:
        """A factor on the server's own speed. At 0 nothing is generated."""
        self._speed = speed
        self._recompose()

    def _recompose(self) -> None:
        self._read_clock()
        while self._waiting and self._speed and self.running < self._model.slots:
            self._start(self._waiting.popleft())
        if self._decoding:
            self._rate = self._speed / self._model.token_s(self.running)
            self._first_end = min(start + each.tokens for each, start in self._decoding.items())
        else:
            self._rate = 0.0
            self._chunks_due.clear()
        self._set_timer()

    def _start(self, generation: Generation) -> None:
        prompt, now = generation.prompt, self._clock_read_at
        keys = prompt.block_keys() if self._model.cache_tokens else ()
        generation.cached_tokens, at = self._prefill.start(now, prompt.tokens, keys, self._speed)
        self._prefilling[generation] = self._loop.call_later(at - now, self._decode, generation)

    def _decode(self, generation: Generation) -> None:
        del self._prefilling[generation]
        self._read_clock()
        self._decoding[generation] = self._clock
        self._plan_chunk(generation, 0)
        self._recompose()

    def _plan_chunk(self, generation: Generation, sent: int) -> None:
        tokens = min(
            sent + (self._intervals[generation] if sent else self._chunk), generation.tokens
        )
        due = self._decoding[generation] + tokens
        heapq.heappush(self._chunks_due, (due, next(self._order), tokens, generation))

    def _read_clock(self) -> None:
        now = self._loop.time()
        self._clock += self._prefill.decoding_s(self._clock_read_at, now) * self._rate
        self._clock_read_at = now

    def _set_timer(self) -> None:
        if self._timer:
            self._timer.cancel()
            self._timer = None
        if self._rate and self._chunks_due:
            now = self._clock_read_at
            chunk_at, end_at = (
                self._prefill.decoded_at(now, (due - self._clock) / self._rate)
                for due in (self._chunks_due[0][0], self._first_end)
            )
            at = min(end_at, math.ceil(chunk_at / GRID_S) * GRID_S)
            self._timer = self._loop.call_later(max(at - now, TIMER_S), self._send_due)

    def _send_due(self) -> None:
        self._timer = None
        self._read_clock()
        horizon = self._clock + self._rate * TIMER_S / 2
        while self._chunks_due and self._chunks_due[0][0] <= horizon:
            _, _, tokens, generation = heapq.heappop(self._chunks_due)
            if generation in self._decoding:
                if tokens < generation.tokens:
                    self._plan_chunk(generation, tokens)
                generation.reach(tokens)
        self._set_timer()
