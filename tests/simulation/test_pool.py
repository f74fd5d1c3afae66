"""One pool under several leaders. `journal/one-pool.md` has the roster's rules."""

import math
from collections import Counter

import pytest

from keelhaul.jobs.request import ForEach, StepRequest
from keelhaul.leader.roster import Roster
from simulation.checks import Violation
from simulation.planted import Bug, planted
from simulation.pool import MODEL, SLOTS, Pool, run_schedule

ALL_SLOTS = SLOTS * len(MODEL.servers)
PROMPT = "Be helpful. " * 100


@pytest.fixture
def pool():
    (pool := Pool(1)).run(5)
    return pool


@pytest.fixture
def idle_pool():
    pool = Pool(1)
    pool.backlog = 0
    pool.run(3)
    return pool


def stints(pool):
    return Roster.of(pool.roster_document).stints


def cut_from_dealer(pool, processes):
    pool.silent |= {(pool.leaders[0].name, process.name) for process in processes}


def mean_in_use(pool, seconds):
    samples = [pool.run(0.1) or pool.running().total() for _ in range(10 * seconds)]
    return sum(samples) / len(samples) / ALL_SLOTS


@pytest.mark.parametrize("seed", range(6))
def test_seeded_faults_overfill_no_server_and_lose_no_job(seed):
    run_schedule(seed)


@pytest.mark.parametrize("seed", range(3))
def test_nor_do_they_under_a_late_dealer_that_waits_for_every_process(seed, monkeypatch):
    monkeypatch.setattr("keelhaul.leader.isolation._FEW_PROCESSES", 0)
    monkeypatch.setattr("keelhaul.leader.isolation._LATELY_S", math.inf)
    # A schedule ends 3 s after its last job, and all slots must have been dealt by then.
    monkeypatch.setattr("keelhaul.leader.isolation._PATIENCE_S", 3.0)
    run_schedule(seed)


def test_one_partitions_jobs_can_fill_the_pool(idle_pool):
    idle_pool.busy_partitions, idle_pool.backlog = [2], 40
    idle_pool.run(3)
    assert mean_in_use(idle_pool, 2) > 0.9


def test_other_partitions_steps_go_on_while_there_is_no_dealer(pool):
    pool.backlog = 20
    pool.depose(0)
    pool.run(3)
    assert mean_in_use(pool, 5) > 0.9


@pytest.mark.parametrize("partition", [0, 1])
def test_an_election_restarts_no_step(pool, partition):
    before = stints(pool)
    pool.elect(partition)
    pool.run(5)
    assert stints(pool) == before and max(pool.started.values()) == 1


@pytest.mark.parametrize("is_deaf", [False, True])
def test_a_process_that_is_cut_from_the_dealer_alone_loses_its_slots_and_jobs(idle_pool, is_deaf):
    pool, lost = idle_pool, idle_pool.processes[0]
    pool.busy_partitions, pool.backlog = [1, 2], 20
    pool.run(3)
    cut_from_dealer(pool, [lost])
    pool.deaf = {lost.name} if is_deaf else set()
    pool.run(4)
    assert not lost.executor.runs and mean_in_use(pool, 2) > 0.9
    pool.heal()
    pool.run(5)
    assert lost.executor.attempts


def test_a_dealer_that_loses_most_holders_at_once_hands_over_before_it_removes_any(pool):
    before, isolation = stints(pool), pool.leaders[0].leader.executors.isolation
    cut_from_dealer(pool, pool.processes[1:])
    pool.run(3)
    assert isolation.is_suspected and stints(pool) == before
    pool.elect(0)
    pool.run(3)
    assert stints(pool) == before
    names = [process.name for process in pool.processes]
    for heard, is_suspected in (names[:1], True), (names, False):
        isolation.review(
            pool.now, Roster.of(pool.roster_document).holders, heard, places_only=False
        )
        assert isolation.is_suspected == is_suspected


@pytest.mark.parametrize("are_dead", [False, True])
def test_another_leader_asks_to_be_relieved_if_it_alone_lacks_most_holders(pool, are_dead):
    executors, heard = pool.leaders[1].leader.executors, [pool.processes[0].name]
    if are_dead:
        del pool.processes[1:]
    for _ in range(5):
        pool.run(1)
        executors.hear_machines(pool.now, heard)
    assert executors.isolation.is_suspected != are_dead


def test_a_process_never_goes_back_to_a_deposed_dealer(pool):
    deposed, process = pool.leaders[0], pool.processes[0]
    pool.depose(0, runs_on=True)
    successor = pool.elect(0)
    pool.run(1)
    pool.closed.add((successor.name, process.name))
    for _ in range(40):
        pool.run(0.1)
        assert process.executor.attachments[0].node != deposed.name


@pytest.mark.parametrize("has_successor", [False, True])
def test_holders_that_no_dealer_can_reach_are_removed_all_the_same(pool, has_successor):
    cut_from_dealer(pool, pool.processes[1:])
    pool.run(2)
    if has_successor:
        pool.elect(0)
        cut_from_dealer(pool, pool.processes[1:])
    pool.run(3)
    assert len(stints(pool)) == 1 and mean_in_use(pool, 2) > 0.9


def test_processes_return_to_a_log_that_was_restored_with_an_earlier_term(pool):
    before = stints(pool)
    pool.elect(0).leader.executors.resign()
    pool.leaders[0].term = 0
    pool.run(8)
    assert len(stints(pool)) == len(before) and stints(pool).keys().isdisjoint(before)
    assert mean_in_use(pool, 2) > 0.8


@pytest.mark.parametrize(("deadline_s", "runs"), [(30, True), (3000, False)])
def test_a_wide_job_makes_way_once_for_a_job_that_is_due_sooner(deadline_s, runs):
    pool = Pool(1, processes=1)
    pool.backlog, pool.step_s = 0, 1e6
    pool.run(3)
    pool.submit(0, step=StepRequest(for_each=ForEach(items=tuple(range(60)))), steps=1)
    pool.run(2)
    assert pool.running().total() == ALL_SLOTS
    job = pool.submit(1, steps=1, deadline_s=deadline_s)
    pool.run(15)
    assert pool.started[job.record.job_id, 0] == runs
    assert pool.started.total() == ALL_SLOTS + runs


def test_every_partition_sends_a_conversation_to_the_same_process(idle_pool):
    pool, homes = idle_pool, Counter()
    pool.step_s = 0.05
    for conversation in range(16):
        chosen = set()
        for partition in range(pool.partitions):
            job = pool.submit(partition, f"{conversation} {PROMPT}", steps=1)
            chosen.add(pool.leaders[partition].leader.executors.attached[job.executor].profile)
            pool.run(0.3)
        (home,) = chosen
        homes[home] += 1
    assert len(homes) == len(pool.processes)


def test_leaders_that_see_the_same_prompt_do_not_herd():
    pool = Pool(1, partitions=8)
    pool.backlog, pool.step_s = 0, 1000
    pool.run(3)
    for _ in range(20):
        for partition in range(pool.partitions):
            pool.submit(partition, PROMPT)
        pool.run(0.05)
    pool.run(0.3)
    counts = [len(process.executor.runs) for process in pool.processes]
    assert sum(counts) > 100 and max(counts) < 1.5 * sum(counts) / len(counts)


@pytest.mark.parametrize("partitions", [[1], [0, 1, 2]])
def test_background_jobs_of_any_partitions_fill_the_pool_and_all_advance(idle_pool, partitions):
    for partition in partitions * 400:
        idle_pool.submit(partition, steps=1, priority="background")
    idle_pool.step_s = 0.3
    idle_pool.run(4)
    assert mean_in_use(idle_pool, 2) > 0.5
    assert all(len(idle_pool.logs[each].shards[0].ledger.live) < 380 for each in partitions)


@pytest.mark.parametrize(
    "bug",
    [
        Bug("executor.stint", "if has_ended else", "if False else"),
        Bug("leader.dealer", "GRACE_S if partitions > 1", "0.0 if True"),
        Bug("leader.roster", "return is_quiet and", "return True or"),
        Bug("leader.executors", "self.removed.append(executor)", "pass"),
    ],
    ids=["no stints", "no grace period", "no wait for claims", "leaders ignore the roster"],
)
def test_the_schedules_catch_a_broken_rule(bug):
    with planted(bug), pytest.raises(Violation, match="no server is overfilled"):
        # The first few are the seeds that are known to catch these soonest.
        for seed in (0, 1, 14, *range(2, 100)):
            run_schedule(seed)
