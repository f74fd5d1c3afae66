"""A live step whose server dies or hangs goes on from its stem, or else fails as it would have."""

import pytest
from support.scripted_pool import ScriptedPool, models

from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.routing.attempts.continuing import SEARCH_S, SLOTS_WITHIN_S
from keelhaul.routing.attempts.silence import ABANDON_LIVE_S, STREAM_GONE_S
from keelhaul.routing.interface import Failure, Fault, Search, Stem, Task

UNABLE = Failure(Fault.UNUSABLE, "no", is_blameless=True, cannot_continue=True)


def begin(servers=3, seed=1):
    """A pool with a live step in mid-stream, and the attempt that writes it."""
    pool = ScriptedPool(models(servers), seed)
    pool.run(5, jobs_per_s=2)
    pool.run(3)
    pool.length, pool.sent = lambda attempt: 1000, []
    task = pool.submit(live=True)
    pool.run(1)
    task.streaming.next_stem = Stem("So far", task.streaming.model)
    return pool, task, task.streaming


def able_only_on(pool, *urls):
    pool.fault = lambda attempt: UNABLE if attempt.stem and attempt.server not in urls else None


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize(("fault", "within_s"), [("dead", 0.3), ("hung", 4), ("stuck", 4)])
def test_it_goes_on_with_the_same_model(fault, within_s, seed):
    pool, task, first = begin(seed=seed)
    setattr(pool.servers[first.server], fault, True)
    pool.run(within_s)
    second = task.streaming
    assert (second.stem, second.model) == (first.next_stem, first.model)
    pool.run(15)
    (result,) = task.results
    assert [each.stem_chars for each in result.routing] == [0, len("So far")]


@pytest.mark.parametrize("seed", range(4))
def test_it_finds_the_one_server_that_can_continue(seed):
    pool, task, first = begin(servers=12, seed=seed)
    able = next(url for url in first.config.servers if url != first.server)
    able_only_on(pool, able)
    pool.servers[first.server].dead = True
    pool.run(0.3)
    assert task.streaming.server == able and pool.spent[task] == 1


@pytest.mark.parametrize("servers", [1, 3])
def test_with_no_such_server_it_fails_at_once(servers):
    pool, task, first = begin(servers)
    able_only_on(pool)
    pool.servers[first.server].dead = True
    pool.run(0.2)
    assert "had begun to stream" in pool.messages[task]
    assert len(pool.sent) == servers and pool.is_idle()


@pytest.mark.parametrize("is_dealt_one", [False, True])
def test_it_waits_a_while_for_servers_that_other_executors_hold(is_dealt_one):
    pool, task, first = begin()
    pool.router.hold(pool.now, pool.models, {})
    pool.servers[first.server].dead = True
    pool.run(SLOTS_WITHIN_S - 1)
    assert not pool.failures
    if is_dealt_one:
        pool.router.hold(pool.now, pool.models, dict.fromkeys(pool.servers, 4))
    pool.run(15)
    assert (task in pool.completed) is is_dealt_one is (task not in pool.failures)


@pytest.mark.parametrize("held", [1, 2])
def test_it_moves_at_once_if_only_servers_of_other_executors_are_left(held):
    pool, task, first = begin(servers=5)
    urls = sorted(first.config.servers, key=lambda url: url != first.server)[:held]
    pool.router.hold(pool.now, pool.models, dict.fromkeys(urls, 4))
    able_only_on(pool)
    pool.servers[first.server].dead = True
    pool.run(0.2)
    stem = pool.moved[task]
    assert (stem.text, stem.search.ruled_out) == ("So far", set(urls))
    assert not pool.failures and pool.is_idle()


@pytest.mark.parametrize("held", [1, 2])
@pytest.mark.parametrize(
    ("fault", "spared_s"), [("hung", STREAM_GONE_S), ("stuck", ABANDON_LIVE_S)]
)
def test_a_silent_one_moves_once_its_request_has_had_its_time_to_wake(held, fault, spared_s):
    pool, task, first = begin(servers=5)
    urls = sorted(first.config.servers, key=lambda url: url != first.server)[:held]
    pool.router.hold(pool.now, pool.models, dict.fromkeys(urls, 4))
    able_only_on(pool)
    setattr(pool.servers[first.server], fault, True)
    pool.run(spared_s - 0.5)
    assert first not in pool.closed and not pool.moved
    pool.run(1.5)
    stem = pool.moved[task]
    assert (stem.text, stem.search.ruled_out) == ("So far", set(urls))
    assert "sent no text" in stem.search.problem[1] and stem.search.spent_s < 1
    assert not pool.failures and pool.is_idle()


def test_text_that_is_no_answer_is_not_continued():
    pool, task, first = begin()
    del pool.servers[first.server].streams[first]
    pool.router.failed(pool.now, first, Failure(Fault.WRONG_MODEL, "another model took over"))
    pool.perform()
    assert task in pool.failures and pool.sent == [first]


@pytest.mark.parametrize("can_continue", [False, True])
def test_a_server_that_only_paused_keeps_its_step(can_continue):
    pool, task, first = begin()
    if not can_continue:
        able_only_on(pool)
    for server in pool.servers.values():
        server.stuck = True
    pool.run(5)
    assert len(pool.sent) > 1
    pool.servers[first.server].stuck, first.next_stem = False, None
    pool.run(12)
    assert task.results[0].routing[0].outcome == "committed" and pool.is_idle()


def test_a_server_that_wakes_too_late_does_not_take_its_step_back():
    pool, task, first = begin()
    pool.servers[first.server].stuck = True
    pool.run(4)
    pool.servers[first.server].stuck, first.next_stem = False, None
    pool.run(20)
    assert task.results[0].routing[-1].outcome == "committed" and first in pool.closed


def test_an_attempt_that_lost_its_client_cannot_win_after_a_second_fault():
    pool, task, first = begin()
    pool.servers[first.server].stuck = True
    pool.run(4)
    second = task.streaming
    second.next_stem = Stem("So far, so good", second.model)
    pool.servers[second.server].dead = True
    pool.run(0.1)
    assert first in pool.closed
    pool.servers[first.server].stuck = False
    pool.run(20)
    assert task.results[0].routing[-1].stem_chars == len("So far, so good")


def inherited(pool, model, search=None):
    request = JobRequest("Why?", (StepRequest(),), live=True)
    task = Task("moved", request, pool.now, stem=Stem("So far", model, search=search))
    pool.router.advance(pool.now, task)
    pool.perform()
    return task


@pytest.mark.parametrize("model", ["small", "large"])
def test_a_stem_from_another_executor_goes_to_its_own_model(model):
    task = inherited(pool := ScriptedPool(), model)
    assert [(each.model, each.stem) for each in pool.sent] == [(model, task.stem)]


@pytest.mark.parametrize("trouble", ["unable", "dead", "removed"])
def test_such_a_step_starts_again_if_it_cannot_go_on(trouble):
    pool = ScriptedPool()
    able_only_on(pool)
    for url in pool.models[0].servers * (trouble == "dead"):
        pool.servers[url].dead = True
    task = inherited(pool, "gone" if trouble == "removed" else "small")
    pool.run(SLOTS_WITHIN_S + 5)
    assert task.results[0].routing[-1].stem_chars == 0


@pytest.mark.parametrize("bound", [{}, {"is_over": True}, {"spent_s": SEARCH_S}])
def test_a_search_asks_no_server_twice_and_ends_with_the_first_failure(bound):
    pool = ScriptedPool(models(5))
    asked, fresh = pool.models[0].servers[:2]
    pool.router.hold(pool.now, pool.models, {asked: 4, fresh: 4})
    able_only_on(pool)
    task = inherited(pool, "small", Search(frozenset({asked}), ("a_code", "It broke."), **bound))
    pool.run(0.2)
    assert [each.server for each in pool.sent] == [fresh]
    if bound:
        assert pool.failures == {task: "a_code"} and not pool.moved
    else:
        assert pool.moved[task].search.ruled_out == {asked, fresh} and not pool.failures


@pytest.mark.parametrize(("chars", "is_kept"), [(5000, True), (50, False)])
def test_a_background_step_that_gives_way_keeps_a_long_text(chars, is_kept):
    pool, _, _ = begin()
    task = pool.submit(priority="background")
    pool.run(3)
    first = next(each for each in pool.sent if each.task is task)
    pool.router.preempt(pool.now, first)
    first.next_stem = Stem("x" * chars, first.model)
    pool.run(30)
    assert [each.stem_chars for each in task.results[0].routing] == [chars * is_kept]


def test_a_stem_that_nobody_has_seen_is_dropped_if_it_leads_to_no_answer():
    pool, _, _ = begin()
    pool.fault = lambda attempt: Failure(Fault.UNUSABLE, "a loop") if attempt.stem else None
    task = Task("job_x", JobRequest("Why?", (StepRequest(),)), pool.now, stem=Stem("So", "small"))
    pool.router.advance(pool.now, task)
    pool.run(1)
    assert [bool(each.stem) for each in pool.sent if each.task is task] == [True, False]


def test_a_step_moves_if_the_last_server_here_goes_down_as_it_is_asked_to_continue():
    pool = ScriptedPool(models(5))
    last = pool.models[0].servers[0]
    pool.router.hold(pool.now, pool.models, {last: 4})
    pool.servers[last].hung = True
    task = inherited(pool, "small", Search(frozenset(), ("a_code", "It broke.")))
    pool.run(0.1)
    assert [each.server for each in pool.sent] == [last]
    pool.run(SEARCH_S / 2)
    assert not pool.failures and task in pool.moved
