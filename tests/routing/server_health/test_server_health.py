from collections import Counter
from unittest.mock import Mock

import pytest
from support.scripted_pool import ScriptedPool, models

from keelhaul.routing.interface import Completion, Fault
from keelhaul.routing.pool.server import Server


def one_model(servers=3, slots=4, seed=1):
    return ScriptedPool(models(servers, slots, names=("only",)), seed)


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("jobs_per_s", [0, 6])
@pytest.mark.parametrize("ailment", ["dead", "hung"])
def test_a_lost_server_is_down_within_five_seconds_and_comes_back(ailment, jobs_per_s, seed):
    pool = one_model(seed=seed)
    pool.run(5 + 0.3 * seed, jobs_per_s)
    setattr(pool.servers["only-0"], ailment, True)
    pool.run(4.7, jobs_per_s)
    for _ in range(30):
        assert (pool.load("only-0").state, pool.load("only-0").reserved_tokens) == ("down", 0)
        pool.run(0.5, jobs_per_s)
    setattr(pool.servers["only-0"], ailment, False)
    pool.run(8, jobs_per_s)
    assert pool.load("only-0").state == "up"
    pool.run(5)
    assert not pool.failures
    assert pool.is_idle()


def test_a_long_stream_is_left_alone_and_its_reservation_follows_it():
    pool = one_model()
    pool.run(10, 5)
    pool.run(3)
    pool.length = lambda attempt: 6000
    task = pool.submit()
    url = pool.sent[-1].server
    pool.run(5)
    early = pool.load(url).reserved_tokens
    pool.run(45)
    assert pool.load(url).reserved_tokens > early > 0
    pool.run(15)
    assert task.results[0].attempts == 1


def test_a_long_prefill_reserves_nothing_but_is_never_killed():
    pool = one_model()
    for server in pool.servers.values():
        server.prefill_s = 40
    task = pool.submit()
    first = pool.sent[0]
    pool.run(3.1)
    load = pool.load(first.server)
    assert (load.state, load.running, load.reserved_tokens) == ("up", 1, 0)
    pool.run(40)
    assert first not in pool.closed
    assert task in pool.completed
    assert pool.is_idle()


def test_a_stalled_request_gets_a_second_attempt_elsewhere():
    pool = one_model()
    task = pool.submit()
    pool.run(0.5)
    first = pool.sent[0]
    pool.servers[first.server].stuck = True
    pool.run(5)
    assert pool.sent[1].server != first.server
    assert [(d.reason, d.outcome) for d in task.results[0].routing] == [
        ("first", "closed"),
        ("stalled", "committed"),
    ]
    pool.router.finished(pool.now, first, Completion("late", "stop", 1))
    pool.perform()
    assert len(task.results) == 1
    assert pool.is_idle()


def test_a_request_that_hangs_in_the_only_slot_is_given_up_at_last():
    pool = one_model(servers=1, slots=1)
    task = pool.submit()
    pool.run(0.5)
    pool.servers["only-0"].streams.clear()
    pool.run(40)
    assert task in pool.completed


@pytest.mark.parametrize("ailment", [("fault", Fault.BROKEN), ("stuck", True)])
def test_a_server_that_only_passes_probes_gets_trials_then_regains_its_share(ailment):
    pool = one_model()
    pool.run(5, 5)
    setattr(pool.servers["only-0"], *ailment)
    pool.run(10, 5)
    pool.sent.clear()
    pool.run(50, 5)
    assert 2 <= Counter(attempt.server for attempt in pool.sent)["only-0"] <= 20
    setattr(pool.servers["only-0"], ailment[0], None)
    pool.run(10, 5)
    pool.sent.clear()
    pool.run(30, 5)
    assert Counter(attempt.server for attempt in pool.sent)["only-0"] > len(pool.sent) / 4
    assert not pool.failures


@pytest.mark.parametrize("fault", [Fault.OVERLOADED, Fault.BROKEN, Fault.UNREACHABLE])
def test_an_outage_fails_no_job_and_does_not_multiply_traffic(fault):
    pool = ScriptedPool(models(servers=6))
    pool.run(20, 5, steps=3)
    normal, pool.sent = len(pool.sent), []
    for server in pool.servers.values():
        server.fault = fault
    pool.run(20, 5, steps=3)
    assert len(pool.sent) < normal
    assert len(pool.refusals) > 30
    assert not any(refusal.over_share for _, refusal in pool.refusals)
    for server in pool.servers.values():
        server.fault = None
    pool.run(20)
    assert not pool.failures
    assert len(pool.completed) + len(pool.refusals) == 200
    assert pool.submit() is not None


def test_a_server_that_ignores_probes_can_still_be_used():
    pool = one_model(servers=1)
    pool.servers["only-0"].ignores_probes = True
    pool.run(6)
    task = pool.submit()
    pool.run(15)
    assert task in pool.completed


def test_a_stalled_process_blames_no_server():
    pool = one_model()
    pool.length = lambda attempt: 1000
    pool.submit()
    pool.run(2.1)
    pool.now += 15
    for url in pool.servers:
        pool.router.probed(pool.now, url, False)
    for _ in range(4):
        pool.router.tick(pool.now)
    pool.perform()
    assert {load.state for load in pool.router.server_loads(pool.now)} == {"up"}
    assert len(pool.sent) == 1


def test_probes_are_spread_in_time():
    pool = one_model(servers=200)
    # A server is shown as up only once it has answered, so the first probes go out together.
    pool.perform()
    assert len(pool.probes) == 200
    pool.probes.clear()
    pool.run(20)
    assert max(Counter(at for at, _ in pool.probes).values()) <= 25
    assert len(pool.probes) < 200 * 20 / 1.5


def test_equal_idle_servers_share_the_work():
    pool = one_model()
    for _ in range(300):
        pool.submit()
        pool.run(1.3)
    assert min(Counter(attempt.server for attempt in pool.sent).values()) > 70


def test_a_slow_server_gets_less():
    pool = one_model(slots=8)
    pool.servers["only-0"].tokens_per_s = 20
    pool.run(60, 4)
    assert Counter(attempt.server for attempt in pool.sent)["only-0"] < len(pool.sent) / 8


def test_a_server_that_generates_nothing_reserves_nothing_even_for_new_requests():
    pool = one_model(servers=1, slots=64)
    pool.run(5, 5)
    pool.servers["only-0"].stuck = True
    pool.run(4, 5)
    for _ in range(40):
        pool.run(0.2, 5)
        assert pool.load("only-0").reserved_tokens == 0
    pool.servers["only-0"].stuck = False
    pool.run(0.5)
    assert pool.load("only-0").reserved_tokens > 0


@pytest.mark.parametrize("ailment", [("dead", True), ("hung", True), ("fault", Fault.OVERLOADED)])
def test_a_revived_server_is_back_in_service_before_a_long_step_ends(ailment):
    pool = one_model()
    pool.length = lambda attempt: 4000
    for _ in range(4):
        pool.submit()
    pool.run(2)
    setattr(pool.servers["only-0"], *ailment)
    for _ in range(20):
        pool.submit(deadline_s=600)
    pool.run(10)
    setattr(pool.servers["only-0"], ailment[0], None)
    pool.run(6)
    assert (pool.load("only-0").state, pool.load("only-0").running) == ("up", 4)


def test_a_trickle_of_bad_jobs_costs_the_good_ones_nothing():
    pool = one_model(servers=2, slots=16)
    pool.fault = lambda attempt: Fault.BROKEN if attempt.task.request.input == "bad" else None
    for _ in range(30):
        pool.submit(text="bad")
        pool.run(1, 10)
        assert {load.state for load in pool.router.server_loads(pool.now)} == {"up"}
    pool.run(15)
    assert (len(pool.completed), len(pool.failures), pool.refusals) == (300, 30, [])


def test_a_job_whose_prompt_is_slow_everywhere_is_given_time():
    pool = one_model(servers=6)
    pool.run(10, 5)
    pool.run(2)
    for server in pool.servers.values():
        server.prefill_s = 20
    tasks = [pool.submit(steps=2) for _ in range(3)]
    pool.run(45)
    assert [task.results[1].attempts for task in tasks] == [1, 1, 1]
    assert {load.state for load in pool.router.server_loads(pool.now)} == {"up"}


def test_steps_find_the_one_server_that_is_not_stuck():
    pool = one_model(servers=4, slots=16)
    pool.run(10, 5)
    for url in ("only-0", "only-1", "only-2"):
        pool.servers[url].stuck = True
    pool.run(60, 4)
    pool.run(20)
    assert len(pool.completed) == 290
    assert max(pool.ended_at[task] - task.accepted_at for task in pool.completed) < 18


def test_very_slow_servers_are_not_condemned():
    pool = one_model()
    for server in pool.servers.values():
        server.tokens_per_s, server.chunk_tokens = 1, 16
    for _ in range(20):
        pool.submit()
        pool.run(20)
        assert {load.state for load in pool.router.server_loads(pool.now)} == {"up"}
    assert not pool.refusals
    assert len(pool.sent) < 26


def test_a_step_that_shuns_the_only_free_server_keeps_no_other_from_it():
    pool = ScriptedPool(models(2, 1, ("only",)))
    pool.run(20, 0.5)
    pool.length = lambda attempt: 3000 if attempt.task.request.input == "long" else 50
    pool.fault = lambda attempt: Fault.BROKEN if attempt.task.request.input == "poison" else None
    pool.run(5)
    pool.submit(text="long")
    pool.submit(text="poison")
    healthy = pool.submit()
    pool.run(2)
    assert healthy in pool.completed


@pytest.mark.parametrize("gap_s", [2.2, 3.0, 4.5, 8.0])
@pytest.mark.parametrize("has_hung", [True, False])
def test_output_that_a_starved_router_reads_late_holds_no_dead_work(gap_s, has_hung):
    pool = one_model(servers=1)
    pool.length = lambda attempt: 4000
    pool.submit()
    pool.run(6)
    (attempt,) = (server := pool.servers["only-0"]).streams
    server.stuck = has_hung
    pool.now += gap_s
    # Its last tokens have lain in the socket meanwhile.
    attempt.last_heard_at = pool.now
    pool.run(max(5 - gap_s, 0.0 if has_hung else 0.5))
    assert (pool.load("only-0").reserved_tokens == 0) == has_hung


def test_a_new_request_reserves_nothing_once_its_server_has_long_shown_no_life():
    run = Mock(last_heard_at=None, started_at=3.6, predicted_rest=200, reserved_tokens=200)
    server = Server("only-0", Mock(), 0.0, runs={run: None}, alive_at=0.0, awaited_at=3.6)
    assert [server.reserve(now) for now in (3.7, 5.0)] == [200, 0]
