"""The timing of a server with KV memory: `keelhaul.sim.kv` on the event loop's clock."""

import asyncio
import itertools
from dataclasses import dataclass

from keelhaul.sim.kv import Request, Scheduler, Serving
from keelhaul.sim.servers.batch import GRID_S, TIMER_S, Generation
from keelhaul.sim.world.prefill import BLOCK_TOKENS


@dataclass(slots=True)
class _Sending:
    generation: Generation
    chunk_tokens: int
    sent_tokens: int = 0


class KvBatch:
    def __init__(self, serving: Serving, chunk: int) -> None:
        self._serving, self._chunk = serving, chunk
        self._scheduler = Scheduler(serving.hardware)
        self._loop = asyncio.get_running_loop()
        self._requests: dict[Generation, Request] = {}
        self._sending: dict[Request, _Sending] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at = 0.0
        # The keys of whole blocks are never negative.
        self._own_keys = itertools.count(-1, -1)

    @property
    def running(self) -> int:
        return len(self._scheduler.running)

    def add(self, generation: Generation, interval: int | None = None) -> None:
        prompt, keys = generation.prompt, generation.prompt.block_keys()
        # The last block is not whole, so no other prompt can share it.
        rest = next(self._own_keys), prompt.tokens - BLOCK_TOKENS * len(keys)
        segments = [*[(key, BLOCK_TOKENS) for key in keys], rest]
        request = Request(segments, generation.tokens, generation.reasoning_tokens, prompt.adapter)
        self._requests[generation] = request
        self._sending[request] = _Sending(generation, max(interval or 1, self._chunk))
        self._scheduler.add(self._loop.time(), request)
        self._set_timer()

    def remove(self, generation: Generation) -> None:
        del self._sending[request := self._requests.pop(generation)]
        self._scheduler.remove(self._loop.time(), request)
        self._set_timer()

    def set_speed(self, speed: float) -> None:
        self._scheduler.set_speed(self._loop.time(), speed)
        self._set_timer()

    def metrics(self, model: str) -> bytes:
        """Some of vLLM's, under its names."""
        scheduler, hardware = self._scheduler, self._serving.hardware
        values = {
            "num_requests_running": len(scheduler.running),
            "num_requests_waiting": len(scheduler.waiting),
            "kv_cache_usage_perc": scheduler.used_tokens / hardware.kv_tokens,
            "num_preemptions_total": scheduler.preemptions,
            "prompt_tokens_total": scheduler.prompt_tokens,
            "generation_tokens_total": int(scheduler.generated_tokens),
        }
        lines = [f'{name}{{engine="0",model_name="{model}"}} {n:f}' for name, n in values.items()]
        blocks = f'block_size="16",engine="0",num_gpu_blocks="{hardware.kv_tokens // 16}"'
        lines.append(f"cache_config_info{{{blocks}}} 1.0")
        if self._serving.adapters:
            running = ",".join(sorted({each.adapter or "" for each in scheduler.running} - {""}))
            labels = f'max_lora="{hardware.adapter_slots}",running_lora_adapters="{running}"'
            lines.append(f"lora_requests_info{{{labels}}} 1.0")
        return "".join(f"vllm:{line}\n" for line in lines).encode()

    def _set_timer(self) -> None:
        """For the scheduler's next event, or sooner if a stream may have a chunk by then."""
        if not self._sending:
            return
        now, scheduler = self._loop.time(), self._scheduler
        chunk_s = self._chunk * scheduler.hardware.token_ms / 1000
        at = 0.0 if scheduler.has_news else min(scheduler.next_event_at, now + max(chunk_s, GRID_S))
        if self._timer is None or at < self._timer_at:
            if self._timer:
                self._timer.cancel()
            self._timer_at = at
            self._timer = self._loop.call_later(max(at - now, TIMER_S), self._send_due)

    def _send_due(self) -> None:
        self._timer, scheduler = None, self._scheduler
        reached = scheduler.advance(self._loop.time())
        for request in dict.fromkeys([*reached, *scheduler.running]):
            if (sending := self._sending.get(request)) is None:
                continue
            new = scheduler.written(request) - sending.sent_tokens
            if new >= sending.chunk_tokens or (new and request in reached):
                sending.sent_tokens += new
                sending.generation.cached_tokens = request.cached_tokens
                sending.generation.reach(sending.sent_tokens)
        self._set_timer()
