"""A server that is reading a prompt, or whose model thinks unseen, is not at fault."""

import random
import statistics

import pytest
from msgspec.structs import replace
from support.scripted_pool import ScriptedPool, models

from keelhaul.jobs.request import StepRequest
from keelhaul.routing.interface import Gauges, ReadGauges

PATIENT = {"prefer": "quality", "deadline_s": 600}


class Thinkers(ScriptedPool):
    """The large model thinks unseen about a job whose input is a number of seconds."""

    keep_alive_s = None

    def _send(self, attempt):
        super()._send(attempt)
        text = attempt.task.request.input
        if text.isdigit() and attempt.model == "large" and not attempt.is_control:
            self.servers[attempt.server].streams[attempt].worked_s = -float(text)

    def _stream(self, server, attempt, stream):
        last_at = attempt.kept_alive_at or attempt.started_at
        if self.keep_alive_s and self.now - last_at >= self.keep_alive_s:
            attempt.kept_alive_at = self.now
        super()._stream(server, attempt, stream)

    def requests_of(self, task):
        return [each for each in self.sent if each.task is task and not each.is_side]

    def states(self):
        return {load.state for load in self.router.server_loads(self.now)}


def warm(servers=1, slots=16, seed=1):
    pool = Thinkers([replace(m, side_requests=False) for m in models(servers, slots)], seed)
    pool.run(30, 1, **PATIENT)
    pool.run(5)
    return pool


@pytest.mark.parametrize("job", [PATIENT, {"prefer": "quality"}], ids=["deadline", "none"])
@pytest.mark.parametrize("keep_alive_s", [None, 15])
@pytest.mark.parametrize(("servers", "thinking_s"), [(1, 15), (1, 200), (3, 200), (1, 400)])
def test_a_thinking_model_keeps_its_steps_and_its_good_name(servers, thinking_s, keep_alive_s, job):
    pool = warm(servers)
    pool.keep_alive_s = keep_alive_s
    tasks = [pool.submit(text=str(thinking_s), **job) for _ in range(4)]
    for _ in range(thinking_s + 5):
        pool.run(1)
        assert pool.states() == {"up"}
    assert [task.results[0].model for task in tasks] == ["large"] * 4


def test_a_weaker_model_saves_the_deadline_at_the_last_moment():
    pool = warm()
    task = pool.submit(text="500", prefer="quality", deadline_s=100)
    pool.run(100)
    assert task.results[0].model == "small"
    assert 90 < pool.ended_at[task] - task.accepted_at < 100


def test_the_only_server_of_a_model_is_left_if_it_cannot_even_write_one_token():
    pool = warm()
    pool.servers["large-0"].stuck = True
    first = pool.submit(**PATIENT)
    pool.run(35)
    assert (first.results[0].model, pool.load("large-0").state) == ("small", "failing")
    later = [pool.submit(**PATIENT) for _ in range(5)]
    pool.run(6)
    assert set(later) <= set(pool.completed)


def test_a_request_that_is_kept_alive_is_never_closed_but_gets_a_copy_at_last():
    pool = warm(servers=2)
    pool.keep_alive_s = 1.5
    task = pool.submit(text="9999", step=StepRequest(min_model="large"), timeout_s=5000)
    pool.run(55)
    assert len(pool.requests_of(task)) == 1
    pool.run(1500)
    assert len(pool.requests_of(task)) > 1 and pool.requests_of(task)[0] not in pool.closed


def test_copies_share_one_budget():
    pool = warm(servers=4, slots=64)
    draw, step, before = random.Random(1), StepRequest(min_model="large"), len(pool.sent)
    for _ in range(400):
        pool.submit(text=str(draw.choice([0, 0, 0, 40])), step=step, **PATIENT)
        pool.run(0.3)
    pool.run(60)
    assert pool.is_idle() and not (pool.failures or pool.refusals)
    assert 400 < sum(not attempt.is_control for attempt in pool.sent[before:]) <= 1.1 * 400


def test_all_the_requests_on_a_stuck_server_get_copies_beyond_the_budget():
    pool = ScriptedPool(models(2, 128, ("only",)))
    pool.run(20, 5)
    pool.length = lambda attempt: 3000
    tasks = [pool.submit(deadline_s=600) for _ in range(100)]
    pool.run(2)
    pool.servers["only-0"].stuck = True
    pool.run(36)
    assert set(tasks) <= set(pool.completed)


@pytest.mark.parametrize(("pause_s", "is_whole"), [(15, True), (110, True), (130, False)])
def test_a_live_stream_outlasts_a_pause_on_a_server_that_is_stopping(pause_s, is_whole):
    pool = ScriptedPool(models(2, 4, ("only",)))
    pool.run(10, 2)
    task = pool.submit(live=True)
    server = pool.servers[pool.sent[-1].server]
    pool.run(0.5)
    server.closing = server.stuck = True
    pool.run(pause_s)
    server.stuck = False
    pool.run(2)
    assert (task in pool.completed, task in pool.failures) == (is_whole, not is_whole)


class PrefillsFirst(ScriptedPool):
    """Each server reads one prompt at a time, and its streams pause while it has any to read."""

    def _stream(self, server, attempt, stream):
        unread = [each for each in server.streams.values() if each.prompt_tokens > each.read]
        if not unread:
            super()._stream(server, attempt, stream)
        elif stream is unread[0] and server.read_at < self.now:
            server.read_at, stream.read = self.now, stream.read + 300
            if stream.read >= stream.prompt_tokens:
                attempt.streamed_chars = 1
                attempt.first_heard_at = attempt.last_heard_at = self.now

    def _send(self, attempt):
        super()._send(attempt)
        server = self.servers[attempt.server]
        server.streams[attempt].read, server.read_at = 0, getattr(server, "read_at", 0.0)


@pytest.mark.parametrize("seed", range(6))
def test_long_prompts_that_pause_other_streams_cause_few_copies(seed):
    pool, draw = PrefillsFirst(models(4, 64, ("only",), (200_000,)), seed), random.Random(seed)
    for server in pool.servers.values():
        server.tokens_per_s, server.prefill_s = 30, 0.0
    for number in range(30):
        pool.submit(text=f"{number} " + "word " * (120 + 36 * number))
        pool.run(1)
    pool.run(10)
    before, tasks = len(pool.sent), []
    for number in range(100):
        words = 36_000 if number % 10 == 3 else 1800
        tasks.append(pool.submit(text=f"{number}. " + "word " * words, deadline_s=300))
        pool.run(draw.expovariate(1))
    pool.run(60)
    assert len(pool.sent) - before <= 110
    assert statistics.median(pool.ended_at[task] - task.accepted_at for task in tasks) < 10


class Gauged(Thinkers):
    """Its servers publish gauges. A request that one has lost is not among its streams."""

    def _perform(self, action):
        super()._perform(action)
        if isinstance(action, ReadGauges):
            server = self.servers[action.server]
            progress = 0 if server.stuck else int(10 * self.now)
            gauges = Gauges(running=len(server.streams), waiting=0, progress=progress)
            self.router.gauged(self.now, action.server, gauges)


@pytest.mark.parametrize(("trouble", "requests"), [(None, 1), ("lost", 2), ("stuck", 2)])
def test_gauges_tell_a_long_thought_from_a_lost_request(trouble, requests):
    pool = Gauged(models(2, 16, ("large",)))
    pool.servers["large-0"].prefill_s = pool.servers["large-1"].prefill_s = 2.0
    pool.run(30, 1)
    pool.run(5)
    task = pool.submit(text="0" if trouble else "1000")
    server = pool.servers[pool.sent[-1].server]
    server.stuck = trouble == "stuck"
    if trouble == "lost":
        server.streams.clear()
    pool.run(15 if trouble else 1005)
    assert task in pool.completed and len(pool.requests_of(task)) == requests
