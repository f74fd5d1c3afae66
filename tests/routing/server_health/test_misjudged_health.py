"""A server is judged by the work that it does, whatever its front end or a caller says."""

from collections import Counter

import pytest
from support.scripted_pool import ScriptedPool, models

from keelhaul.leader.slots import assign
from keelhaul.routing import create_router
from keelhaul.routing.interface import TICK_S, Failure, Fault

UNAVAILABLE = Failure(Fault.OVERLOADED, "HTTP 503", 503)
ENGINE_DEAD = Failure(Fault.BROKEN, "HTTP 500", 500)


def one_model(servers, slots=8, seed=1):
    return ScriptedPool(models(servers, slots, names=("only",)), seed)


def states(pool):
    return Counter(load.state for load in pool.router.server_loads(pool.now))


def poisoned(pool, seconds, jobs_per_s, fuse_s, ruin):
    """The job, and when it ruined each server. `ruin` is called at every tick from then on."""
    pool.run(5, 10)
    poison, ruined = pool.submit(text="poison"), {}
    for _ in range(round(seconds / TICK_S)):
        for url, server in pool.servers.items():
            streams = [
                s for a, s in server.streams.items() if a.task is poison and not a.is_control
            ]
            if any(stream.worked_s >= fuse_s for stream in streams):
                ruined.setdefault(url, pool.now)
            if url in ruined:
                ruin(server, pool.now - ruined[url])
        pool.run(TICK_S, jobs_per_s, deadline_s=600)
    return poison, ruined


def fail_all(pool, server, failure):
    server.fault = failure
    for attempt in list(server.streams):
        del server.streams[attempt]
        pool.router.failed(pool.now, attempt, failure)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("jobs_per_s", [0, 10])
@pytest.mark.parametrize(
    ("failure", "lingers_s"), [(UNAVAILABLE, 0), (ENGINE_DEAD, 4), (ENGINE_DEAD, 6)]
)
def test_a_crash_counts_though_a_front_end_hides_it(failure, lingers_s, jobs_per_s, seed):
    def ruin(server, since_s):
        fail_all(pool, server, failure)
        if since_s >= lingers_s:
            server.ignores_probes, server.dead = failure is UNAVAILABLE, failure is ENGINE_DEAD

    pool = one_model(12, seed=seed)
    poison, ruined = poisoned(pool, 60, jobs_per_s, 0.2, ruin)
    assert (pool.failures, len(ruined)) == ({poison: "attempts_exhausted"}, 4)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("later", [Fault.BROKEN, Fault.DISCONNECTED, Fault.OVERLOADED])
def test_other_jobs_failures_show_a_dead_engine_whose_front_end_never_exits(later, seed):
    def ruin(server, since_s):
        fail_all(pool, server, Failure(later, "no") if since_s else ENGINE_DEAD)

    pool = one_model(12, seed=seed)
    poison, ruined = poisoned(pool, 120, 10, 0.2, ruin)
    assert len(ruined) == 4 and set(pool.failures) <= {poison}


@pytest.mark.parametrize("seed", range(3))
def test_a_job_that_kills_engines_at_once_behind_lasting_front_ends_costs_four_servers(seed):
    def ruin(server, _):
        fail_all(pool, server, ENGINE_DEAD)

    pool = one_model(12, seed=seed)
    poison, ruined = poisoned(pool, 120, 10, 0.0, ruin)
    assert len(ruined) <= 4 and set(pool.failures) <= {poison}


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("fuse_s", [0.0, 0.5, 9.0])
@pytest.mark.parametrize("jobs_per_s", [0, 1])
def test_such_a_job_costs_four_servers_of_an_idle_pool(jobs_per_s, fuse_s, seed):
    def ruin(server, _):
        fail_all(pool, server, ENGINE_DEAD)

    pool = one_model(12, seed=seed)
    pool.length = lambda attempt: 2000 if attempt.task.request.input == "poison" else 100
    poison, ruined = poisoned(pool, 120, jobs_per_s, fuse_s, ruin)
    assert (len(ruined), pool.failures) == (4, {poison: "attempts_exhausted"})


@pytest.mark.parametrize("held", [1, 2, 3, 4, 5])
def test_it_costs_four_though_its_router_holds_only_a_share_of_the_servers(held):
    pool, ruined = one_model(10), set()
    urls = list(pool.servers)
    pool.router.hold(pool.now, pool.models, dict.fromkeys(urls[:held], 8))

    def fault(attempt):
        if not attempt.is_control:
            ruined.add(attempt.server)
        return ENGINE_DEAD if attempt.server in ruined else None

    pool.fault = fault
    pool.run(1)
    poison = pool.submit(text="poison")
    for _ in range(120):
        pool.run(1)
        if states(pool)["failing"] >= held:
            # The dealer then gives it others.
            pool.router.hold(pool.now, pool.models, dict.fromkeys(urls, 8))
    assert (len(ruined), pool.failures) == (4, {poison: "attempts_exhausted"})


def run_as_a_holder_of_two(pool, seconds):
    """The dealer's own rule replaces the servers that fail, one or two at a time."""
    slots = dict.fromkeys(pool.servers, 8)
    shares = assign(slots, [{}] * (len(slots) // 2), ())
    pool.router.hold(pool.now, pool.models, shares[0])
    task = pool.submit()
    for _ in range(2 * seconds):
        pool.run(0.5)
        failing = [s.url for s in pool.router.server_loads(pool.now) if s.state == "failing"]
        shares = assign(slots, shares, failing)
        pool.router.hold(pool.now, pool.models, shares[0])
    return task


@pytest.mark.parametrize("servers", [6, 10, 16])
def test_it_costs_four_though_its_router_never_has_more_than_two_sound_servers(servers):
    pool, ruined = one_model(servers), set()

    def fault(attempt):
        if not attempt.is_control:
            ruined.add(attempt.server)
        return ENGINE_DEAD if attempt.server in ruined else None

    pool.fault = fault
    poison = run_as_a_holder_of_two(pool, 120)
    assert (len(ruined), pool.failures) == (4, {poison: "attempts_exhausted"})


@pytest.mark.parametrize("broken", [2, 3, 4, 5])
def test_a_sound_job_gets_past_the_broken_servers_that_such_a_router_is_dealt_first(broken):
    pool, met = one_model(10), set()

    def fault(attempt):
        if len(met) < broken:
            met.add(attempt.server)
        return ENGINE_DEAD if attempt.server in met else None

    pool.fault = fault
    assert run_as_a_holder_of_two(pool, 30) in pool.completed


@pytest.mark.parametrize("seed", range(10))
def test_a_lone_job_finds_one_of_two_sound_servers_among_eight(seed):
    pool = one_model(8, seed=seed)
    for server in list(pool.servers.values())[2:]:
        server.fault = ENGINE_DEAD
    task = pool.submit()
    pool.run(15)
    assert task in pool.completed and pool.is_idle()


def test_control_requests_that_no_server_answers_are_held_against_nobody():
    pool, failed = one_model(12), set()

    def fault(attempt):
        if not attempt.is_control and len(failed) < 4:
            failed.add(attempt.server)
        return ENGINE_DEAD if attempt.is_control or attempt.server in failed else None

    pool.fault = fault
    task = pool.submit()
    pool.run(20)
    assert task in pool.completed
    assert sum(attempt.is_control for attempt in pool.sent) == 7


def test_a_job_that_ends_while_it_waits_leaves_no_control_request_open():
    pool = one_model(12)
    pool.fault = lambda attempt: None if attempt.is_control else ENGINE_DEAD
    for server in pool.servers.values():
        server.stuck = True
    task = pool.submit()
    pool.run(2)
    assert not pool.is_idle()
    pool.router.drop(pool.now, task)
    pool.perform()
    sent = len(pool.sent)
    assert pool.is_idle()
    pool.run(10)
    assert len(pool.sent) == sent


@pytest.mark.parametrize("seed", range(6))
def test_a_job_that_is_the_first_to_meet_many_broken_servers_finds_a_sound_one(seed):
    pool = one_model(12, seed=seed)
    pool.run(5, 10)
    pool.run(5)
    for server in list(pool.servers.values())[2:]:
        server.fault = ENGINE_DEAD
    first = pool.submit()
    pool.run(3)
    pool.run(20, 5, deadline_s=600)
    assert first in pool.completed


@pytest.mark.parametrize(("held", "most"), [("all", 4), ("only the sound", 5)])
def test_the_servers_that_a_job_has_hung_still_count_at_the_next_router(held, most):
    pool = one_model(12)
    poison, ruined = poisoned(pool, 200, 0, 0, lambda server, _: setattr(server, "stuck", True))
    pool.router.drop(pool.now, poison)
    pool.perform()
    pool.router = create_router(2)
    slots = {url: 8 for url in pool.servers if held == "all" or url not in ruined}
    pool.router.hold(pool.now, pool.models, slots)
    pool.router.advance(pool.now, poison)
    for _ in range(round(200 / TICK_S)):
        pool.run(TICK_S)
        for server in pool.servers.values():
            server.stuck |= bool(server.streams)
    assert (len(ruined), sum(server.stuck for server in pool.servers.values())) == (4, most)


def test_the_first_job_to_meet_an_outage_goes_on_after_it():
    pool = one_model(4)
    pool.fault = lambda attempt: ENGINE_DEAD
    first = pool.submit()
    pool.run(2)
    others = [pool.submit() for _ in range(8)]
    pool.run(8)
    for task in others:
        pool.router.drop(pool.now, task)
    pool.fault = lambda attempt: None
    pool.run(10)
    assert first in pool.completed


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("jobs_per_s", [0, 10])
@pytest.mark.parametrize("fuse_s", [0, 0.5])
def test_one_job_hangs_at_most_four_servers(fuse_s, jobs_per_s, seed):
    pool = one_model(12, seed=seed)
    poison, ruined = poisoned(
        pool, 300, jobs_per_s, fuse_s, lambda server, _: setattr(server, "stuck", True)
    )
    pool.run(60)
    assert len(ruined) == 4
    assert list(pool.router.state.backlog.jobs) == [poison] and not pool.failures


def test_a_model_that_thinks_unseen_for_minutes_still_answers():
    pool = one_model(12)
    pool.run(5, 10)
    pool.run(5)
    for server in pool.servers.values():
        server.prefill_s = 450
    task = pool.submit()
    pool.run(460)
    assert task in pool.completed


def test_a_lone_job_gets_past_four_broken_servers():
    pool = one_model(12)
    pool.fault = lambda attempt: ENGINE_DEAD if len(pool.sent) <= 4 else None
    task = pool.submit()
    pool.run(13)
    assert task in pool.completed


@pytest.mark.parametrize("status", [429, 503])
@pytest.mark.parametrize("places", [4, 12])
def test_a_server_that_others_partly_fill_is_not_failing(places, status):
    pool, seen = one_model(2, slots=16), Counter()
    full = Failure(Fault.OVERLOADED, "full", status)
    pool.fault = lambda a: full if len(pool.servers[a.server].streams) >= places else None
    pool.run(5, 2)
    pool.run(1.6, 100, deadline_s=600)
    for _ in range(round(1.3 * 160 * 1.1 / (2 * places) / TICK_S)):
        pool.run(TICK_S)
        seen += states(pool)
    assert (set(seen), pool.refusals, len(pool.completed)) == ({"up"}, [], 170)


def test_a_lone_job_outlasts_its_models_short_absence():
    pool = one_model(1)
    pool.run(5, 1)
    pool.run(2)
    pool.servers["only-0"].fault = Failure(Fault.DENIED, "HTTP 404", 404)
    task = pool.submit()
    pool.run(20)
    pool.servers["only-0"].fault = None
    pool.run(8)
    assert task in pool.completed


@pytest.mark.parametrize("kind", ["is_blameless", "misses_demand"])
def test_what_a_step_itself_demands_says_nothing_against_a_server(kind):
    pool = one_model(4)
    pool.run(5, 2)
    pool.run(2)
    pool.fault = lambda attempt: Failure(Fault.UNUSABLE, "no answer", **{kind: True})
    pool.run(10, 1)
    assert states(pool) == {"up": 4}


def test_a_server_that_alone_misses_the_format_is_failing():
    pool = one_model(4)
    pool.servers["only-0"].fault = Failure(Fault.UNUSABLE, "invalid", misses_demand=True)
    pool.run(10, 10)
    assert states(pool) == {"up": 3, "failing": 1} and not pool.failures
