"""A job that crashes servers is stopped, and no other job is."""

import random

import pytest
from support.scripted_pool import ScriptedPool, models

from keelhaul.routing.interface import TICK_S


class FragilePool(ScriptedPool):
    """A server crashes once it has run a poisoned request for a while, and later restarts."""

    def __init__(self, servers, seed, fuse_s=0.0, restart_s=1000.0, ailment="dead", names="a"):
        super().__init__(models(servers, 8, names), seed)
        self.fuse_s, self.restart_s, self.ailment = fuse_s, restart_s, ailment
        self.crashes, self._restarts = 0, {}

    def crash(self, url):
        self.crashes += 1
        setattr(self.servers[url], self.ailment, True)
        self._restarts[url] = self.now + self.restart_s

    def go(self, seconds, jobs_a_tick=0):
        for _ in range(round(seconds / TICK_S)):
            for _ in range(jobs_a_tick):
                self.submit(deadline_s=600)
            for url, server in self.servers.items():
                if url in self._restarts:
                    if self._restarts[url] <= self.now:
                        del self._restarts[url]
                        setattr(server, self.ailment, False)
                elif any(
                    attempt.task.request.input == "poison" and stream.worked_s >= self.fuse_s
                    for attempt, stream in server.streams.items()
                ):
                    self.crash(url)
            self.run(TICK_S)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("fuse_s", [0, 2])
@pytest.mark.parametrize("jobs_a_tick", [0, 2])
@pytest.mark.parametrize(("servers", "restart_s"), [(20, 1000), (3, 3), (1, 1)])
def test_a_job_is_stopped_within_four_crashes_and_its_neighbours_complete(
    servers, restart_s, jobs_a_tick, fuse_s, seed
):
    pool = FragilePool(servers, seed, fuse_s, restart_s)
    pool.length = lambda attempt: 400
    pool.go(servers / 5, jobs_a_tick)
    poison = pool.submit(text="poison")
    pool.go(servers / 5, jobs_a_tick)
    pool.go(100)
    assert pool.failures == {poison: "attempts_exhausted"}
    assert "crashed" in pool.messages[poison]
    assert pool.crashes == 4
    assert not pool.router.state.backlog.jobs


@pytest.mark.parametrize("fuse_s", [0, 0.3])
def test_the_crashes_of_its_side_requests_count_too(fuse_s):
    with_sides = 0
    for seed in range(60):
        pool = FragilePool(5, seed, fuse_s, names="abc")
        pool.go(0.3, 1)
        poison = pool.submit(text="poison")
        with_sides += sum(attempt.task is poison for attempt in pool.sent) > 1
        pool.go(10)
        assert (pool.failures, pool.crashes) == ({poison: "attempts_exhausted"}, 4)
    assert with_sides


def test_a_job_that_wedges_servers_is_stopped_too():
    pool = FragilePool(12, 1, ailment="hung")
    pool.go(5, 1)
    poison = pool.submit(text="poison")
    pool.go(200)
    assert (pool.failures, pool.crashes) == ({poison: "attempts_exhausted"}, 4)


def test_a_job_that_leaves_servers_to_die_a_moment_later_reaches_only_four():
    pool = FragilePool(20, 1)
    poison, doomed = pool.submit(text="poison"), {}
    for _ in range(100):
        for url, server in pool.servers.items():
            for attempt in [each for each in server.streams if not each.is_control]:
                doomed.setdefault(url, pool.now + 2)
                pool.break_off(attempt)
            server.dead = doomed.get(url, pool.now) < pool.now
        pool.run(0.1)
    assert (pool.failures, len(doomed)) == ({poison: "attempts_exhausted"}, 4)


def test_several_such_jobs_are_each_stopped_and_take_no_other_with_them():
    pool = FragilePool(10, 1, restart_s=2)
    pool.length = lambda attempt: 400
    pool.go(3, 1)
    poisons = {pool.submit(text="poison") for _ in range(3)}
    pool.go(10, 1)
    pool.go(60)
    assert set(pool.failures) == poisons
    assert pool.crashes <= 12


def test_a_long_job_survives_a_crash_in_every_step():
    pool = FragilePool(4, 1, restart_s=1)
    task = pool.submit(steps=10)
    for _ in range(10):
        pool.go(0.5)
        pool.crash(pool.sent[-1].server)
        pool.go(1.3)
    pool.go(5)
    assert task in pool.completed


@pytest.mark.parametrize("seed", range(3))
def test_a_long_step_survives_unrelated_crashes(seed):
    pool, gaps_s = FragilePool(4, seed, restart_s=2), [5, 12, 25, 8, 40, 18]
    random.Random(seed).shuffle(gaps_s)
    pool.length = lambda attempt: 6000
    task = pool.submit()
    for gap_s in gaps_s:
        pool.go(gap_s)
        pool.crash(pool.sent[-1].server)
    pool.go(70)
    assert task in pool.completed


def restart_each_under(pool, task, gap_s, jobs_a_tick=0):
    """A rolling restart in the worst order: the job's server is next, if it has had no turn."""
    left = list(pool.servers)
    while left:
        own = [url for url in left if any(a.task is task for a in pool.servers[url].streams)]
        left.remove(url := (own or left)[0])
        pool.crash(url)
        pool.go(gap_s, jobs_a_tick)


@pytest.mark.parametrize("prefill_s", [0.1, 14])
@pytest.mark.parametrize("jobs_a_tick", [0, 1])
@pytest.mark.parametrize(("restart_s", "gap_s"), [(1, 1.2), (2, 3), (10, 10.2)])
def test_a_step_outlives_a_rolling_restart_that_follows_it(
    restart_s, gap_s, jobs_a_tick, prefill_s
):
    pool = FragilePool(8, 1, restart_s=restart_s)
    pool.length = lambda attempt: 1500 if attempt.task.request.input == "long" else 100
    for server in pool.servers.values():
        server.prefill_s = prefill_s
    task = pool.submit(text="long")
    pool.go(gap_s)
    restart_each_under(pool, task, gap_s, jobs_a_tick)
    pool.go(60)
    assert task in pool.completed and not pool.failures


@pytest.mark.parametrize("fuse_s", [0, 2])
def test_a_harmful_job_costs_no_more_during_a_rolling_restart(fuse_s):
    pool = FragilePool(8, 1, fuse_s, restart_s=1)
    pool.length = lambda attempt: 400
    poison = pool.submit(text="poison")
    restart_each_under(pool, None, 1.2)
    pool.go(30)
    assert pool.failures == {poison: "attempts_exhausted"}
    assert pool.crashes <= len(pool.servers) + 4
