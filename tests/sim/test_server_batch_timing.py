import asyncio

import pytest
from support.virtual_loop import VirtualLoop

from keelhaul.sim.servers.batch import Batch
from keelhaul.sim.servers.chat import Prompt
from keelhaul.sim.world import ModelSpec
from keelhaul.sim.world.spec import FIRST_TOKEN_S


class Generation:
    def __init__(self, batch, tokens, prefill_s):
        self.batch, self.tokens = batch, tokens
        self.prompt = Prompt("word" * round(1000 * (prefill_s - FIRST_TOKEN_S)))
        self.reached = {}
        batch.add(self)

    def reach(self, tokens):
        self.reached[tokens] = asyncio.get_running_loop().time()
        if tokens == self.tokens:
            self.batch.remove(self)


def times(slots, *requests, speed=1.0, **cache):
    async def run():
        batch = Batch(ModelSpec("model", 1, slots, 0, 10, 1000, 0, **cache), chunk=40)
        batch.set_speed(speed)
        generations = [Generation(batch, *request) for request in requests]
        await asyncio.sleep(100)
        return [pytest.approx(each.reached, abs=0.011) for each in generations]

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        return runner.run(run())


def test_prefill_comes_first_and_then_a_chunk_at_a_time():
    assert times(4, (100, 0.5)) == [{40: 0.9, 80: 1.3, 100: 1.5}]


def test_a_fuller_batch_is_slower():
    assert times(4, (40, 0.1), (80, 0.1)) == [{40: 0.9}, {40: 0.9, 80: 1.3}]


def test_requests_past_the_slots_wait_their_turn():
    assert times(1, (40, 0.1), (40, 0.1)) == [{40: 0.5}, {40: 1.0}]


def test_a_slow_server_is_slow_at_both():
    assert times(1, (40, 0.1), speed=0.5) == [{40: 1.0}]


def test_a_cached_prefix_is_not_read_again():
    # Of the second prompt's 980 tokens, seven whole blocks of 128 are cached.
    assert times(1, (40, 1.0), (40, 1.0), cache_tokens=10_000) == [{40: 1.4}, {40: 1.904}]


def test_prompts_are_read_in_turn_while_the_batch_slows():
    # The first decodes from 0.5 s, at half of 50 tokens a second until the second is read.
    first, second = times(2, (40, 0.5), (40, 1.02), prefill_stall=0.5)
    assert (first, second) == ({40: 1.79}, {40: 2.045})
