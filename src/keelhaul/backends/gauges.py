"""Reads what vLLM, SGLang and llama.cpp publish about their KV memory and their work.

All of it is optional. A page that is missing, or a line that cannot be read, only leaves a gauge
unknown.
"""

import contextlib
import math
import re
from collections import defaultdict

import msgspec
from prometheus_client.parser import text_string_to_metric_families

from keelhaul.backends.exchange import FetchError, fetch
from keelhaul.backends.pool import ConnectionPool, own_route
from keelhaul.config.schema import Model
from keelhaul.routing.interface import Gauges

TIMEOUT_S = 2.0
# A real page has a few of these lines for each engine, among thousands of others.
_MOST_LINES, _LONGEST_LINE = 512, 4096
# llama.cpp answers this unless it was started with --metrics.
_NOT_OFFERED = 501

_VLLM_CACHE, _VLLM_ADAPTERS = "vllm:cache_config_info", "vllm:lora_requests_info"
_SGLANG_CACHE, _SGLANG_ADAPTERS = "sglang:max_total_num_tokens", "sglang:lora_pool_slots_total"
_RUNNING = "vllm:num_requests_running", "sglang:num_running_reqs", "llamacpp:requests_processing"
_WAITING = "vllm:num_requests_waiting", "sglang:num_queue_reqs", "llamacpp:requests_deferred"
# SGLang and llama.cpp count a request's tokens only once it ends. Each has a last counter here
# that also rises while requests run.
_PROGRESS = (
    "vllm:prompt_tokens_total",
    "vllm:generation_tokens_total",
    "sglang:prompt_tokens_total",
    "sglang:generation_tokens_total",
    "sglang:realtime_tokens_total",
    "llamacpp:prompt_tokens_total",
    "llamacpp:tokens_predicted_total",
    "llamacpp:n_decode_total",
)
_NAMES = _VLLM_CACHE, _VLLM_ADAPTERS, _SGLANG_CACHE, _SGLANG_ADAPTERS, *_RUNNING, *_WAITING
_LINE = re.compile(
    rf"\n(?:{'|'.join((*_NAMES, *_PROGRESS))})[{{ ][^\n]{{1,{_LONGEST_LINE}}}$", re.M
)
# SGLang repeats a gauge for each GPU that works on the same batch.
_SAME_BATCH = "tp_rank", "pp_rank", "moe_ep_rank"

# By a metric's name: the labels and the value of each of its series.
_Series = dict[str, list[tuple[dict[str, str], float]]]


class _Slot(msgspec.Struct):
    n_ctx: int


class _Props(msgspec.Struct):
    default_generation_settings: _Slot
    total_slots: int


async def read_gauges(pool: ConnectionPool, url: str, model: Model) -> Gauges | None:
    """None if the server did not answer, which says nothing of what it publishes."""

    async def get(path: str) -> tuple[int, bytes]:
        target = own_route("GET", model.address(url), path, model.api_key)
        return await fetch(pool, target, None, TIMEOUT_S, takes_part=True)

    try:
        status, page = await get("/metrics")
        gauges = parse_metrics(page) if status == 200 else Gauges()
        if status == _NOT_OFFERED or (status == 200 and b"\nllamacpp:" in page):
            gauges.kv_tokens, gauges.least_kv_tokens = _parse_props((await get("/props"))[1])
    except FetchError:
        return None
    return gauges


def _parse_props(body: bytes) -> tuple[int | None, int | None]:
    """llama.cpp's KV memory if each slot has a context of its own, and if they all share one."""
    try:
        props = msgspec.json.decode(body, type=_Props)
    except (ValueError, msgspec.DecodeError, RecursionError):
        return None, None
    context = _count(props.default_generation_settings.n_ctx)
    return context * _count(props.total_slots) or None, context or None


def parse_metrics(page: bytes) -> Gauges:
    series = _series(page)
    kv_tokens = sum([_vllm_tokens(labels) for labels, _ in series[_VLLM_CACHE]])
    adapter_slots = [_count(labels.get("max_lora")) for labels, _ in series[_VLLM_ADAPTERS]]
    adapter_slots += [int(value) for _, value in series[_SGLANG_ADAPTERS]]
    return Gauges(
        kv_tokens or _total(series, (_SGLANG_CACHE,)) or None,
        _total(series, _RUNNING),
        _total(series, _WAITING),
        _total(series, _PROGRESS),
        max(adapter_slots, default=0) or None,
    )


def _series(page: bytes) -> _Series:
    series: _Series = defaultdict(list)
    for line in _LINE.findall("\n" + page.decode(errors="replace"))[:_MOST_LINES]:
        # The library raises several kinds of error for a malformed line.
        with contextlib.suppress(ValueError, LookupError, ArithmeticError):
            for family in text_string_to_metric_families(line):
                for sample in family.samples:
                    series[sample.name].append((sample.labels, _count(sample.value)))
    return series


def _total(series: _Series, names: tuple[str, ...]) -> int | None:
    batches = {
        (name, *[each for each in labels.items() if each[0] not in _SAME_BATCH]): value
        for name in names
        for labels, value in series[name]
    }
    return int(sum(batches.values())) if batches else None


def _vllm_tokens(labels: dict[str, str]) -> int:
    """Where some layers keep less than every token, only the first label is right."""
    blocks, size = _count(labels.get("num_gpu_blocks")), _count(labels.get("block_size"))
    return _count(labels.get("kv_cache_size_tokens")) or blocks * size


def _count(value: str | float | None) -> int:
    """0 for anything that is no count, such as vLLM's "None"."""
    try:
        number = float(value or 0)
    except (ValueError, OverflowError):
        return 0
    return int(number) if math.isfinite(number) and 0 < number < 2**53 else 0
