import pytest
from support.scripted_partition import ScriptedPartition, pool

from keelhaul.admission.account import Account
from keelhaul.admission.controller import Controller, Storage
from keelhaul.routing.interface import Gauges

MB = 1_000_000


def started(executors, most_bytes, **options):
    partition = ScriptedPartition(pool((4, 16)))
    added = [partition.add_executor(**options) for _ in range(executors)]
    for executor in added:
        executor.memory.most_bytes = most_bytes
    partition.run(2.0)
    return partition, added


def finish(partition, jobs):
    partition.run(10.0, answering=True)
    assert {partition.state(job).status for job in jobs} == {"completed"}
    assert not partition.bugs
    assert not any(executor.memory.used_bytes for executor in partition.executors.values())


def test_jobs_wait_packed_while_every_executor_is_full_and_none_is_lost():
    partition, executors = started(2, 3 * MB)
    jobs = [partition.submit(f"{n} " + "a" * MB) for n in range(10)]
    partition.run(2.0)
    assert [len(executor.runs) for executor in executors] == [3, 3]
    assert len(partition.leader.unplaced_jobs()) == 4
    finish(partition, jobs)


def test_an_executor_gives_back_what_a_leader_sends_on_old_news():
    partition, (executor,) = started(1, 100 * MB)
    partition.stall_notices(executor)
    executor.memory.most_bytes = 2 * MB
    jobs = [partition.submit(f"{n} " + "a" * MB) for n in range(5)]
    assert len(executor.runs) == 2
    partition.deliver_notices(executor)
    finish(partition, jobs)


def test_a_job_that_is_larger_than_the_limit_runs_alone():
    partition, _ = started(1, 1000)
    finish(partition, [partition.submit("a" * MB, steps=3) for _ in range(2)])


def test_jobs_that_have_grown_past_the_limit_are_given_back_between_their_steps():
    partition, (executor,) = started(1, MB)
    jobs = [partition.submit(f"{n}", steps=3) for n in range(8)]
    partition.answer(executor, " ".join(map(str, range(60_000))))
    assert executor.memory.used_bytes < 1.5 * MB and 0 < len(executor.runs) < 8
    finish(partition, jobs)


def test_the_dealer_adds_a_holder_when_the_others_memory_fills():
    partition = ScriptedPartition(pool((2, 6)))
    executors = [partition.add_executor(is_runner=False) for _ in range(2)]
    for executor in executors:
        executor.memory.most_bytes = 4 * MB
    partition.run(2.0)
    assert partition.leader.executors.placer.most_text_bytes == 4 * MB
    for number in range(3):
        partition.submit(f"{number} " + "a" * MB)
    partition.run(3.0)
    assert partition.leader.executors.placer.most_text_bytes == 8 * MB


@pytest.mark.parametrize(("is_open", "jobs"), [(False, 7880), (True, 1070)])
def test_a_partition_admits_the_closed_jobs_that_its_executors_can_hold(is_open, jobs):
    controller = Controller(account := Account())
    controller.executors_bytes = 10_000 * MB
    while not controller.refusal("a", Storage("", False, 0)):
        account.add("a", MB, is_open=is_open)
    assert account.total_jobs == pytest.approx(jobs, rel=0.01)


@pytest.mark.parametrize("kv_tokens", [100_000, None])
def test_a_cold_router_reads_a_servers_gauges_before_it_sends_a_backlog(kv_tokens):
    partition = ScriptedPartition(pool((1, 16)))
    executor = partition.add_executor()
    for number in range(12):
        partition.submit(f"{number} word" * 15_000, deadline_s=3000)
    assert len(partition.sent) == 1
    if kv_tokens:
        executor.router.gauged(partition.now, "http://m0-0", Gauges(kv_tokens=kv_tokens))
    partition.run(1.0)
    assert 1 < len(partition.sent) <= 5 if kv_tokens else len(partition.sent) == 12
