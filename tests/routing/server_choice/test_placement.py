"""The choice of a server: by predicted tokens in flight, and by what its prefix cache holds."""

import random
from bisect import bisect_left
from collections import Counter, defaultdict

import pytest
from msgspec.structs import replace
from support.scripted_pool import ScriptedPool, models

from keelhaul.jobs.messages import Message
from keelhaul.jobs.progress import JobProgress
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.routing.interface import Task

CHARS_PER_S = 20_000


class CachingPool(ScriptedPool):
    """Each server remembers its last `memory` prompts, and takes time to read what is new."""

    def __init__(self, pool, *, memory=1000, reports=True):
        super().__init__(pool)
        self.memory, self.prompts, self.cached_share = memory, defaultdict(list), {}
        finished = self.router.finished

        def finished_with_usage(now, attempt, completion):
            cached = int(self.cached_share[attempt] * completion.prompt_tokens)
            finished(now, attempt, replace(completion, cached_tokens=cached if reports else None))

        self.router.finished = finished_with_usage

    def _send(self, attempt):
        super()._send(attempt)
        request, known = attempt.task.request, self.prompts[attempt.server]
        parts = [request.input, *[message.text for message in request.messages or ()]]
        prompt = "".join(parts + [result.output for result in attempt.task.results])
        recent = known[len(known) - self.memory :] if len(known) > self.memory else known
        cached = max((shared_chars(prompt, old) for old in recent), default=0)
        known.append(prompt)
        self.cached_share[attempt] = cached / len(prompt)
        stream = self.servers[attempt.server].streams[attempt]
        stream.worked_s, stream.prompt_tokens = (
            (cached - len(prompt)) / CHARS_PER_S,
            len(prompt) // 4,
        )

    def documents(self, seconds, jobs_per_s=2, steps=3):
        """Runs jobs that each bring a text of their own, and returns their later attempts."""
        first, rng = len(self.sent), random.Random(self.now)
        for _ in range(round(seconds * jobs_per_s)):
            self.submit(steps, text(rng.random(), rng.randint(8000, 16_000)), deadline_s=120)
            self.run(1 / jobs_per_s)
        self.run(15)
        return [attempt for attempt in self.sent[first:] if attempt.step.index]

    def mean_cached(self, attempts):
        return sum(self.cached_share[attempt] for attempt in attempts) / len(attempts)


def shared_chars(one, other):
    return bisect_left(range(len(one)), True, key=lambda n: one[: n + 1] != other[: n + 1])


def text(title, chars=12_000):
    return f"{title} " + "word " * (chars // 5)


def one_model(servers=6, slots=4):
    return models(servers, slots, names=("only",))


def pool_that_knows_long_from_short():
    pool = ScriptedPool(one_model(2, 8))
    pool.length = lambda attempt: {"long": 3000, "short": 100}[attempt.step.request.kind]
    for _ in range(15):
        for kind in ("long", "short"):
            pool.submit(step=StepRequest(kind=kind), deadline_s=600)
        pool.run(8)
    pool.run(40)
    return pool


def test_one_long_step_outweighs_several_short_ones():
    pool = pool_that_knows_long_from_short()
    pool.submit(step=StepRequest(kind="long"), deadline_s=600)
    taken = pool.sent[-1].server
    for _ in range(6):
        pool.submit(step=StepRequest(kind="short"))
    assert taken not in {attempt.server for attempt in pool.sent[-6:]}


def test_of_two_equal_steps_the_one_with_less_to_come_weighs_less():
    pool = pool_that_knows_long_from_short()
    step = StepRequest(kind="long", max_tokens=3000)
    pool.submit(step=step, deadline_s=600)
    nearly_done = pool.sent[-1].server
    pool.run(27)
    pool.submit(step=step, deadline_s=600)
    for _ in range(3):
        pool.submit(step=StepRequest(kind="short"))
    assert {attempt.server for attempt in pool.sent[-3:]} == {nearly_done}


@pytest.mark.parametrize("reports", [True, False])
@pytest.mark.parametrize("jobs_per_s", [2, 5])
def test_a_job_stays_where_its_document_is_cached(reports, jobs_per_s):
    pool = CachingPool(one_model(), reports=reports)
    pool.documents(20, jobs_per_s)
    assert pool.mean_cached(pool.documents(10, jobs_per_s)) > 0.85


def test_a_move_to_another_model_is_priced_with_its_prefill():
    pool = CachingPool(models(3))
    pool.documents(40)
    task = pool.submit(2, text("new"), deadline_s=120)
    pool.run(8)
    first, second = task.results
    seconds = {option.model: option.predicted_s for option in second.routing[0].options}
    stay_s = seconds.pop(first.model)
    assert seconds.popitem()[1] - stay_s == pytest.approx(12_000 / CHARS_PER_S, abs=0.25)


@pytest.mark.parametrize("reports", [True, False])
def test_servers_without_a_cache_are_found_out(reports):
    pool = CachingPool(one_model(), memory=0, reports=reports)
    pool.documents(80)
    task = pool.submit(2, text("new"), deadline_s=120)
    pool.run(8)
    first_s, second_s = (result.routing[0].options[0].predicted_s for result in task.results)
    assert second_s > first_s - 0.2 * 12_000 / CHARS_PER_S


def test_a_cache_that_is_turned_on_later_is_noticed():
    pool = CachingPool(one_model(), memory=0)
    pool.documents(80)
    pool.memory = 20
    pool.documents(15)
    assert pool.mean_cached(pool.documents(10)) > 0.85


def test_a_conversation_returns_to_its_server_and_another_tenants_copy_does_not():
    pool, same = CachingPool(one_model(8)), Counter()
    pool.documents(10)
    for number in range(12):
        opening = (Message("system", "Be brief."), Message("user", text(number)))
        later = (*opening, Message("assistant", "Done."), Message("user", "And now?"))
        pool.submit(text="", messages=opening, tenant="a")
        first = pool.sent[-1].server
        for tenant in ("a", "b"):
            pool.run(2)
            pool.submit(text="", messages=later, tenant=tenant)
            same[tenant] += pool.sent[-1].server == first
    assert same["a"] == 12
    assert same["b"] < 6


def test_steps_with_one_long_template_share_a_server_whatever_their_inputs():
    pool = CachingPool(one_model(8))
    pool.documents(10)
    servers = set()
    for number in range(8):
        pool.submit(text=f"Question {number}", step=StepRequest(prompt=text("Rules") + "{{input}}"))
        servers.add(pool.sent[-1].server)
        pool.run(2)
    assert len(servers) == 1


def test_an_open_job_with_a_short_input_returns_to_its_server_after_each_wait():
    pool = CachingPool(one_model(8))
    pool.documents(10)
    pool.length, results, servers = lambda attempt: 500, [], []
    for turn in range(1, 9):
        request = JobRequest("Go.", (StepRequest("Do it."),) * turn, open=True)
        task = Task("job_open", request, pool.now, JobProgress(request, results))
        pool.router.advance(pool.now, task)
        pool.perform()
        servers.append(pool.sent[-1].server)
        pool.run(7)
        results = task.results
    assert len(set(servers[1:])) == 1


def test_prefixes_that_many_jobs_share_settle_on_few_servers_yet_use_them_all():
    pool, rng = CachingPool(one_model(), memory=4), random.Random(1)
    for number in range(400):
        pool.submit(text=f"{text(rng.randrange(8))} Question {number}")
        pool.run(0.1)
    # A server's last four prompts would hold a given one of eight 41% of the time by chance.
    assert pool.mean_cached(pool.sent[200:]) > 0.75
    assert len({attempt.server for attempt in pool.sent[200:]}) == 6


def test_one_hot_prefix_spreads_rather_than_queue_on_its_first_server():
    pool = CachingPool(one_model(), memory=4)
    pool.run(20, 15, text=text("hot"))
    pool.run(3)
    assert len(pool.completed) == 300
    assert max(pool.ended_at[task] - task.accepted_at for task in pool.completed[150:]) < 2.5


def test_a_hot_prefix_does_not_keep_the_servers_that_have_gone():
    pool = CachingPool(one_model(2))
    for url in list(pool.servers) * 10:
        pool.router.hold(pool.now, pool.models, {url: 4})
        pool.submit(text=text("hot"))
        pool.run(5)
    assert len(pool.completed) == 20
    state = pool.router.state
    (segment,) = state.models[0].prefixes._segments.values()
    assert list(segment.holders) == [state.servers[url]]


def test_a_step_waits_only_briefly_for_a_warm_server_that_stays_full():
    pool = CachingPool(one_model(2, 2))
    pool.documents(20, 0.5)
    pool.length = lambda attempt: 6000
    while len(pool.servers[pool.sent[-1].server].streams) < 2:
        pool.submit(text=text("hot"), deadline_s=600)
        pool.run(1)
    pool.length = lambda attempt: 100
    task = pool.submit(text=text("hot"), deadline_s=600)
    pool.run(8)
    assert task in pool.completed


def test_what_the_pool_shows_as_reserved_is_what_routing_counts():
    pool = ScriptedPool(one_model(1))
    pool.length = lambda attempt: 2000
    pool.submit()
    (model,), server = pool.router.state.models, pool.router.state.servers["only-0"]
    for is_stuck, seconds in (False, 2), (True, 10), (False, 1):
        pool.servers["only-0"].stuck = is_stuck
        pool.run(seconds)
        counted = [server.reserved_tokens, model.running_tokens]
        assert counted == pytest.approx([pool.load("only-0").reserved_tokens] * 2, abs=1)
        assert (counted[0] == 0) == is_stuck


def test_hurried_steps_do_not_keep_a_slow_server_idle_beside_a_long_queue():
    pool = ScriptedPool(models(4, 4, ("only",)))
    pool.run(20, 8)
    pool.servers["only-3"].tokens_per_s = 10
    pool.router.state.servers["only-3"].slowness = 10.0
    pool.run(2)
    for number, deadline_s in enumerate([4] * 40 + [600] * 10):
        request = JobRequest("Add two and two.", (StepRequest("Do it."),), deadline_s=deadline_s)
        pool.router.advance(pool.now, Task(f"queued_{number}", request, pool.now))
        pool.perform()
    pool.run(0.3)
    assert pool.load("only-3").running == 4


def test_a_short_step_takes_no_slow_server_while_a_quick_one_has_a_slot():
    pool = ScriptedPool(models(servers=2, slots=8, names=("only",)))
    pool.servers["only-1"].tokens_per_s = 25
    pool.length = lambda attempt: 400
    for _ in range(16):
        pool.submit(deadline_s=600)
    pool.run(17)
    for _ in range(4):
        pool.submit(deadline_s=600)
    pool.submit(step=StepRequest("Be brief.", max_tokens=20))
    assert [attempt.server for attempt in pool.sent[-5:]] == ["only-0"] * 5
