"""Which of one server's requests run, and how far each has come.

Requests start in their order of arrival, each when its whole prompt fits in memory. Prompts are
read one at a time, which slows or pauses decoding. When the outputs outgrow the memory, the request
that started last is preempted: it waits again, and must read again whatever has been evicted.

All decoding requests advance at one rate, so the server keeps one count of tokens, and time jumps
from one event to the next.
"""

import math
from collections import OrderedDict, deque
from collections.abc import Sequence
from dataclasses import dataclass, field, replace

from keelhaul.sim.kv.memory import PromptMemory, Segment

# A request starts only if this much is free for its output and each other's, as for a new block.
_HEADROOM_TOKENS = 16
_EPSILON = 1e-6


@dataclass(frozen=True)
class Hardware:
    """What one server can hold, and how fast it is."""

    slots: int
    kv_tokens: int
    prefill_tokens_per_s: float
    # The time for each token of each request: alone, and what the batch's requests and their
    # contexts add to that.
    token_ms: float
    token_ms_per_request: float = 0.0
    token_ms_per_million_held: float = 0.0
    # The share of its speed that decoding loses while a prompt is read. At 1, streams pause.
    prefill_stall: float = 0.0
    # How many adapters can be loaded at once, and how long a load takes.
    adapter_slots: int = 8
    adapter_load_s: float = 0.0

    def token_s(self, requests: float, held_tokens: float) -> float:
        batch_ms = self.token_ms_per_request * requests
        return (self.token_ms + batch_ms + self.token_ms_per_million_held * held_tokens / 1e6) / 1e3

    def faster(self, times: float) -> "Hardware":
        return replace(
            self,
            prefill_tokens_per_s=self.prefill_tokens_per_s * times,
            token_ms=self.token_ms / times,
            token_ms_per_request=self.token_ms_per_request / times,
            token_ms_per_million_held=self.token_ms_per_million_held / times,
            adapter_load_s=self.adapter_load_s / times,
        )


@dataclass(slots=True, eq=False)
class Request:
    prompt: Sequence[Segment]
    # With its reasoning, which comes first.
    output_tokens: int
    reasoning_tokens: int = 0
    adapter: str | None = None

    # The scheduler writes the rest.
    prompt_tokens: int = field(init=False)
    # What the prefix cache held when the request first started.
    cached_tokens: int = field(init=False, default=0)
    has_started: bool = field(init=False, default=False)
    is_done: bool = field(init=False, default=False)
    # The tokens written before it last began to decode, and the server's count at that time.
    written_before: float = field(init=False, default=0.0)
    decodes_from: float | None = field(init=False, default=None)
    # The work before its next token, counted in prompt tokens.
    unread_tokens: float = field(init=False, default=0.0)
    # The count of written tokens at which it is next reported.
    milestone: int = field(init=False, default=1)

    def __post_init__(self) -> None:
        self.prompt_tokens = sum([tokens for _, tokens in self.prompt])


class Scheduler:
    def __init__(self, hardware: Hardware) -> None:
        self.hardware = hardware
        self.waiting: deque[Request] = deque()
        # In the order in which they started.
        self.running: list[Request] = []
        # When `advance` next has something to do.
        self.next_event_at = math.inf
        # As in vLLM's counters, a prompt counts whole, once it has been read.
        self.prompt_tokens = 0
        self.generated_tokens = self.busy_slot_s = 0.0
        self.preemptions = self.adapter_loads = 0
        # The least recently used is first.
        self.adapters: OrderedDict[str, None] = OrderedDict()
        self._memory = PromptMemory()
        self._reading: deque[Request] = deque()
        self._decoding: list[Request] = []
        self._reached: list[Request] = []
        self._speed = 1.0
        self._at = self._count = self._tokens_per_s = 0.0
        # The tokens that running requests have written.
        self._output_tokens = 0.0

    @property
    def used_tokens(self) -> float:
        """The memory that running requests hold. The prefix cache has the rest."""
        return self._memory.held_tokens + self._output_tokens

    @property
    def has_news(self) -> bool:
        """Whether another call has passed an event that `advance` has yet to report."""
        return bool(self._reached)

    def add(self, now: float, request: Request) -> None:
        self._run_until(now)
        self.waiting.append(request)
        self._plan()

    def remove(self, now: float, request: Request) -> None:
        """The client has gone. Harmless if the request has ended."""
        self._run_until(now)
        if request in self.running:
            self._stop(request)
        elif request in self.waiting:
            self.waiting.remove(request)
        self._plan()

    def set_speed(self, now: float, speed: float) -> None:
        """1 is the hardware's own speed, and 0 freezes the server."""
        self._run_until(now)
        self._speed = speed
        self._plan()

    def advance(self, now: float) -> list[Request]:
        """The requests that have come to their first token, their first of text, or their end."""
        self._run_until(now)
        reached, self._reached = self._reached, []
        return reached

    def written(self, request: Request) -> int:
        """Its output tokens, as of the last call that was given the time."""
        return int(self._written(request) + _EPSILON)

    def _written(self, request: Request) -> float:
        if request.decodes_from is None:
            return request.written_before
        return request.written_before + self._count - request.decodes_from

    def _run_until(self, now: float) -> None:
        while self.next_event_at <= now:
            self._pass_time(self.next_event_at)
            self._handle_events()
            self._plan()
        self._pass_time(now)

    def _pass_time(self, now: float) -> None:
        seconds, self._at = now - self._at, now
        self.busy_slot_s += seconds * len(self.running)
        self._count += seconds * self._tokens_per_s
        written = seconds * self._tokens_per_s * len(self._decoding)
        self._output_tokens += written
        self.generated_tokens += written
        if self._reading:
            read = seconds * self._speed * self.hardware.prefill_tokens_per_s
            self._reading[0].unread_tokens -= read
        self._memory.evict_to(self.hardware.kv_tokens - self.used_tokens)

    def _handle_events(self) -> None:
        if self._reading and self._reading[0].unread_tokens < 0.5:
            request = self._reading.popleft()
            self.prompt_tokens += request.prompt_tokens
            self.generated_tokens += 1
            # Reading a prompt also gives the next token.
            request.unread_tokens, request.decodes_from = 0.0, self._count
            request.written_before += 1
            self._output_tokens += 1
            self._decoding.append(request)
        for request in [each for each in self._decoding if self._to_milestone(each) < _EPSILON]:
            if request not in self._reached:
                self._reached.append(request)
            if (written := self.written(request)) >= request.output_tokens:
                self._stop(request)
                request.written_before, request.is_done = request.output_tokens, True
            elif written <= request.reasoning_tokens:
                request.milestone = min(request.reasoning_tokens + 1, request.output_tokens)
            else:
                request.milestone = request.output_tokens
        while self._free_tokens() < 0.5 and len(self.running) > 1:
            self._stop(latest := self.running[-1])
            self.waiting.appendleft(latest)
            self.preemptions += 1

    def _to_milestone(self, request: Request) -> float:
        return request.milestone - self._written(request)

    def _free_tokens(self) -> float:
        return self.hardware.kv_tokens - self.used_tokens

    def _stop(self, request: Request) -> None:
        self.running.remove(request)
        (self._reading if request.decodes_from is None else self._decoding).remove(request)
        written = self._written(request)
        self._output_tokens = self._output_tokens - written if self.running else 0.0
        self._memory.release(request.prompt, request.unread_tokens - written)
        request.written_before, request.decodes_from = int(written + _EPSILON), None

    def _plan(self) -> None:
        """After any change: start what fits, and work out when the next event is."""
        if self.waiting:
            self._start_waiting()
        hardware, decoding, wait_s = self.hardware, self._decoding, math.inf
        share = 1 - hardware.prefill_stall if self._reading else 1.0
        token_s = hardware.token_s(len(decoding), self.used_tokens)
        self._tokens_per_s = self._speed * share / token_s if decoding else 0.0
        if self._tokens_per_s:
            tokens = min(map(self._to_milestone, decoding))
            if len(self.running) > 1:
                tokens = min(tokens, self._free_tokens() / len(decoding))
            wait_s = tokens / self._tokens_per_s
        if self._reading and self._speed:
            rate = self._speed * hardware.prefill_tokens_per_s
            wait_s = min(wait_s, self._reading[0].unread_tokens / rate)
        self.next_event_at = self._at + max(wait_s, 0.0)

    def _start_waiting(self) -> None:
        passed_over: list[Request] = []
        while self.waiting and len(self.running) < self.hardware.slots:
            request = self.waiting[0]
            needed = self._memory.more_to_hold(request.prompt) + request.written_before
            needed += _HEADROOM_TOKENS * (len(self.running) + 1)
            if self.running and needed > self._free_tokens():
                break
            self.waiting.popleft()
            if (load_s := self._load(request.adapter)) is None:
                passed_over.append(request)
            else:
                self._start(request, load_s)
        self.waiting.extendleft(reversed(passed_over))

    def _load(self, adapter: str | None) -> float | None:
        """The time that it takes, or None if running requests need every loaded adapter."""
        if adapter is None:
            return 0.0
        if adapter in self.adapters:
            self.adapters.move_to_end(adapter)
            return 0.0
        if len(self.adapters) >= self.hardware.adapter_slots:
            in_use = {request.adapter for request in self.running}
            if (idle := next((each for each in self.adapters if each not in in_use), None)) is None:
                return None
            del self.adapters[idle]
        self.adapters[adapter] = None
        self.adapter_loads += 1
        return self.hardware.adapter_load_s

    def _start(self, request: Request, load_s: float) -> None:
        cached = self._memory.hold(request.prompt)
        if not request.has_started:
            request.has_started, request.cached_tokens = True, cached
        unread = request.prompt_tokens - cached + request.written_before
        # Even a prompt that is wholly cached takes one step of the batch.
        other_s = load_s + self.hardware.token_ms / 1000
        request.unread_tokens = unread + other_s * self.hardware.prefill_tokens_per_s
        self._output_tokens += request.written_before
        self.running.append(request)
        self._reading.append(request)
        self._memory.evict_to(self._free_tokens())
