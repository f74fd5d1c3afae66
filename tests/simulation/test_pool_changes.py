"""One pool whose servers come, go and die, or have fewer slots than there are partitions.

`Pool` checks at every request that no server has more than its slots.
"""

from collections import Counter

import pytest
from msgspec.structs import replace

from keelhaul.jobs.request import ForEach, StepRequest
from simulation.pool import MODEL, Pool


def model(servers, slots):
    return replace(MODEL, servers=tuple(f"http://s{n}" for n in range(servers)), slots=slots)


def idle(servers, slots, **options):
    pool = Pool(1, model=model(servers, slots), **options)
    pool.backlog = 0
    pool.run(3)
    return pool


def most_in_use(pool, seconds):
    most = Counter()
    for _ in range(10 * seconds):
        pool.run(0.1)
        most |= pool.running()
    return most


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(("servers", "slots"), [(7, 6), (9, 1), (2, 1), (2, 16)])
@pytest.mark.parametrize("change", [2, 3, -1])
def test_no_slot_is_used_twice_when_servers_come_or_go(servers, slots, change, seed):
    pool = Pool(seed, model=model(servers, slots))
    pool.backlog = (servers + 3) * slots
    pool.run(4)
    pool.model = model(servers + change, slots)
    # Each process hears of the change in its own time.
    for each in pool.random.sample([pool.leaders[0], *pool.processes], 1 + len(pool.processes)):
        if each in pool.processes:
            each.executor.configure(pool.now, [pool.model])
        else:
            each.leader.executors.configure([pool.model])
        pool.run(pool.random.choice([0, 0.1, 0.5]))
    pool.run(3)
    most = most_in_use(pool, 3)
    assert [most[url] for url in pool.model.servers] == [slots] * (servers + change)


@pytest.mark.parametrize("priority", ["normal", "background"])
@pytest.mark.parametrize("left", range(4))
def test_every_partitions_jobs_get_the_last_slot(left, priority):
    pool = idle(4, 1)
    pool.step_s, pool.dead_servers = 0.3, set(pool.model.servers) - {pool.model.servers[left]}
    for partition in [*range(pool.partitions)] * 3:
        pool.submit(partition, steps=1, priority=priority)
    pool.run(20)
    assert not pool.unfinished


@pytest.mark.parametrize(("servers", "slots"), [(8, 1), (6, 4)])
def test_the_servers_that_are_up_are_filled_and_so_are_those_that_return(servers, slots):
    pool = Pool(1, model=model(servers, slots))
    pool.backlog, urls = servers * slots, pool.model.servers
    pool.run(3)
    pool.dead_servers = set(urls[: servers // 2])
    pool.run(3)
    most = most_in_use(pool, 2)
    assert {most[url] for url in urls[servers // 2 :]} == {slots}
    pool.dead_servers = set()
    pool.run(6)
    assert most_in_use(pool, 3) == dict.fromkeys(urls, slots)


@pytest.mark.parametrize("slots", [1, 2, 3])
def test_background_steps_give_way_to_another_partitions_and_no_more_than_needed(slots):
    """J182."""
    pool = idle(1, slots)
    pool.step_s = 1e6
    for _ in range(5):
        pool.submit(0, steps=1, priority="background")
    pool.run(10)
    before = {attempt for each in pool.processes for attempt in each.ends_at}
    assert before
    jobs = [pool.submit(1, steps=1) for _ in range(min(slots, 2))]
    pool.run(3)
    assert all(pool.started[job.record.job_id, 0] == 1 for job in jobs)
    after = {attempt for each in pool.processes for attempt in each.ends_at}
    assert len(before & after) == min(len(before), slots - len(jobs))


def test_a_wide_job_gets_the_slots_that_stand_idle_in_other_processes_and_gives_them_back():
    pool = idle(2, 16)
    pool.submit(1, step=StepRequest(for_each=ForEach(items=tuple(range(200)))), steps=1)
    pool.run(2)
    assert most_in_use(pool, 1).total() >= 26
    jobs = [pool.submit(2, steps=1, deadline_s=30) for _ in range(16)]
    pool.run(4)
    assert all(pool.started[job.record.job_id, 0] for job in jobs)
