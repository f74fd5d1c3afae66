"""The model of a server with KV memory, against times that are worked out by hand."""

import math
import random
from dataclasses import replace

import pytest

from keelhaul.sim.kv import Hardware, Request, Scheduler

# It reads 1,000 tokens a second and writes 100.
PLAIN = Hardware(slots=8, kv_tokens=10_000, prefill_tokens_per_s=1000, token_ms=10)


def prompt(name, tokens):
    return [(hash((name, place)), 100) for place in range(tokens // 100)]


def ends(server, *arrivals):
    """When each request ends. An arrival is a time and a request."""
    waiting, ended = list(arrivals), {}
    while waiting or server.next_event_at < math.inf:
        if waiting and waiting[0][0] < server.next_event_at:
            server.add(*waiting.pop(0))
        else:
            now = server.next_event_at
            ended |= {each: now for each in server.advance(now) if each.is_done}
        assert server.used_tokens <= server.hardware.kv_tokens + len(server.running)
    return [ended[request] for _, request in arrivals]


def test_a_prompt_is_read_once_and_then_found_in_the_cache():
    first, second = Request(prompt("a", 2000), 100), Request(prompt("a", 3000), 100)
    assert ends(Scheduler(PLAIN), (0, first), (10, second)) == pytest.approx([3, 12])
    assert (first.cached_tokens, second.cached_tokens) == (0, 2000)


def test_running_requests_evict_the_end_of_a_cached_prompt():
    again = Request(prompt("a", 6000), 1)
    others = Request(prompt("a", 6000), 1), Request(prompt("b", 7000), 500)
    ends(Scheduler(PLAIN), (0, others[0]), (10, others[1]), (30, again))
    assert again.cached_tokens == 2500


def test_a_prompt_that_does_not_fit_holds_up_those_behind_it():
    requests = [Request(prompt(name, size), 100) for name, size in enumerate((6000, 6000, 100))]
    assert ends(Scheduler(PLAIN), *[(0, each) for each in requests]) == pytest.approx(
        [7, 14, 14.11]
    )


def test_a_shared_prefix_is_held_once():
    requests = [Request(prompt("a", 6000), 100) for _ in range(2)]
    assert ends(Scheduler(PLAIN), *[(0, each) for each in requests]) == pytest.approx([7, 7.01])


@pytest.mark.parametrize(("stall", "end_s"), [(0, 5.1), (0.5, 6.605), (1, 8.11)])
def test_reading_a_prompt_holds_up_other_streams(stall, end_s):
    server = Scheduler(replace(PLAIN, prefill_stall=stall))
    stream, long = Request(prompt("a", 100), 500), Request(prompt("b", 3000), 1)
    assert ends(server, (0, stream), (1, long))[0] == pytest.approx(end_s)


def test_the_latest_request_is_preempted_when_outputs_fill_the_memory():
    server = Scheduler(PLAIN)
    first, second = Request(prompt("a", 4000), 2000), Request(prompt("b", 4000), 2000)
    first_s, second_s = ends(server, (0, first), (0, second))
    assert first_s == pytest.approx(24) and server.preemptions == 1
    # It had written 800 tokens. It reads those again, with what was evicted of its prompt.
    assert second_s == pytest.approx(24 + 0.8 + 12, abs=0.05)


def test_a_request_is_reported_at_its_first_token_its_first_text_and_its_end():
    server, request = Scheduler(PLAIN), Request(prompt("a", 1000), 300, reasoning_tokens=200)
    server.add(0, request)
    seen = []
    while not request.is_done:
        assert server.advance(server.next_event_at) == [request]
        seen.append(server.written(request))
    assert seen == [1, 201, 300]


def test_an_adapter_takes_time_to_load_and_waits_for_a_free_place():
    server = Scheduler(replace(PLAIN, adapter_slots=1, adapter_load_s=2))
    requests = [Request([], 100, adapter=name) for name in "aba"]
    assert ends(server, *[(0, each) for each in requests]) == pytest.approx([3, 6.01, 3.01])
    assert server.adapter_loads == 2


def test_a_request_that_is_closed_leaves_only_what_was_read_in_the_cache():
    server, closed = Scheduler(PLAIN), Request(prompt("a", 4000), 100)
    server.add(0, closed)
    server.remove(1.55, closed)
    ends(server, (2, again := Request(prompt("a", 4000), 100)))
    assert again.cached_tokens == 1500


@pytest.mark.parametrize("seed", range(10))
def test_every_request_ends_and_frees_its_memory(seed):
    rng, server = random.Random(seed), Scheduler(replace(PLAIN, prefill_stall=seed % 2))
    requests = [
        Request(prompt(rng.randrange(5), rng.randrange(6000)), rng.randint(1, 3000))
        for _ in range(60)
    ]
    ends(server, *zip(sorted(rng.uniform(0, 300) for _ in requests), requests, strict=True))
    assert server.preemptions and server.used_tokens == 0
    assert all(server.written(each) == each.output_tokens for each in requests)
