"""A runner whose secrets or servers are out of date leaves the work to those that can do it."""

import pytest
from msgspec.structs import replace
from support.scripted_partition import ScriptedPartition, pool

from keelhaul.jobs.request import StepRequest
from keelhaul.routing.interface import Failure, Fault

(MODEL,) = (replace(model, api_key="new") for model in pool((2, 4)))


def node_and_runner(**older):
    partition = ScriptedPartition([MODEL])
    node, runner = partition.add_executor(is_runner=False), partition.add_executor()
    runner.configure(partition.now, [replace(MODEL, **older)])
    return partition, node, runner


def refuse(partition, executor, seconds, status=401):
    for _ in range(seconds * 10):
        for attempt in list(executor.attempts):
            executor.failed(partition.now, attempt, Failure(Fault.DENIED, "denied", status))
        partition.run(0.1)


@pytest.mark.parametrize("older", [{"api_key": "old"}, {"queries": {"m0-0": "m0-0?key=old"}}])
def test_one_that_the_servers_refuse_has_no_slots_until_it_is_reloaded(older):
    partition, node, runner = node_and_runner(**older)
    job = partition.submit()
    refuse(partition, runner, 10)
    assert node.assignment.hold.slots and not runner.assignment.hold.slots
    partition.run(10, answering=True)
    assert partition.state(job).status == "completed"
    assert not runner.assignment.hold.slots
    runner.configure(partition.now, [replace(MODEL, api_key="newest")])
    partition.run(2)
    assert runner.assignment.hold.slots


def test_a_key_of_its_own_that_works_costs_it_nothing():
    partition, _, runner = node_and_runner(api_key="its own")
    partition.submit()
    refuse(partition, runner, 1)
    partition.run(20, answering=True)
    assert runner.assignment.hold.slots


def test_servers_that_refuse_the_key_that_all_have_move_no_slots():
    partition, _, runner = node_and_runner()
    partition.submit()
    refuse(partition, runner, 20)
    assert runner.assignment.hold.slots


def test_a_holder_that_shares_the_leaders_old_key_gives_way_too():
    partition, node, runner = node_and_runner()
    node.configure(partition.now, [replace(MODEL, api_key="newer")])
    partition.submit()
    refuse(partition, runner, 10)
    assert node.assignment.hold.slots and not runner.assignment.hold.slots


def test_a_node_that_was_denied_keeps_the_work_from_a_runner_that_lacks_a_model():
    small, large = pool((1, 8), (1, 8))
    partition = ScriptedPartition([small, large])
    node, runner = partition.add_executor(is_runner=False), partition.add_executor()
    runner.configure(partition.now, [small])
    partition.run(10)
    partition.submit(step=StepRequest(min_model=large.name))
    refuse(partition, node, 10)
    assert node.assignment.hold.slots and not runner.assignment.hold.slots


def test_a_node_whose_key_begins_to_work_takes_the_slots_from_a_runner_with_an_old_one():
    partition, node, runner = node_and_runner(api_key="old")
    partition.submit()
    refuse(partition, runner, 10)
    refuse(partition, node, 10)
    job = partition.submit()
    for _ in range(60):
        refuse(partition, runner, 1)
        partition.answer(node)
    assert partition.state(job).status == "completed"


def test_so_does_one_that_was_denied_more_models_than_the_runner():
    small, large = (replace(model, api_key="new") for model in pool((1, 8), (1, 8)))
    partition = ScriptedPartition([small, large])
    node = partition.add_executor(is_runner=False)
    for model in small, large:
        partition.submit(step=StepRequest(min_model=model.name, max_model=model.name), timeout_s=8)
    refuse(partition, node, 10)
    runner = partition.add_executor()
    runner.configure(partition.now, [replace(model, api_key="old") for model in (small, large)])
    job = partition.submit(step=StepRequest(max_model=small.name))
    for _ in range(30):
        refuse(partition, runner, 1)
        partition.answer(node)
    assert partition.state(job).status == "completed"
    assert node.assignment.hold.slots and not runner.assignment.hold.slots


@pytest.mark.parametrize("jobs", [1, 2])
def test_a_403_costs_the_slots_for_long_only_if_another_job_gets_one_too(jobs):
    partition, _, runner = node_and_runner(api_key="its own")
    for _ in range(jobs):
        partition.submit()
    refuse(partition, runner, 10, 403)
    partition.run(30, answering=True)
    assert bool(runner.assignment.hold.slots) == (jobs == 1)


@pytest.mark.parametrize("after_s", range(8))
def test_the_first_job_that_an_old_key_meets_moves_before_its_attempts_are_spent(after_s):
    partition, _, runner = node_and_runner(api_key="old")
    partition.run(after_s * 1.1)
    for _ in range(after_s):
        partition.submit()
        partition.answer(runner)
    job = partition.submit()
    refuse(partition, runner, 10)
    partition.run(1, answering=True)
    assert partition.state(job).status == "completed"


def deny_all(partition, seconds):
    for _ in range(seconds * 10):
        for executor in partition.executors.values():
            for attempt in list(executor.attempts):
                executor.failed(partition.now, attempt, Failure(Fault.DENIED, "denied", 401))
        partition.run(0.1)


@pytest.mark.parametrize(("keys", "jobs"), [(2, 1), (2, 3), (3, 3)])
def test_jobs_outlast_an_outage_in_which_the_keys_take_turns(keys, jobs):
    partition, _, _ = node_and_runner(api_key="its own")
    for _ in range(keys - 2):
        partition.add_executor().configure(partition.now, [replace(MODEL, api_key="a third")])
    submitted = [partition.submit() for _ in range(jobs)]
    deny_all(partition, 25)
    partition.run(10, answering=True)
    assert [partition.state(job).status for job in submitted] == ["completed"] * jobs


def test_a_job_that_every_key_is_denied_fails_in_the_end():
    partition, _, _ = node_and_runner(api_key="its own")
    job = partition.submit()
    deny_all(partition, 40)
    assert partition.state(job).error.code == "server_denied"


@pytest.mark.parametrize("key", ["new", "its own"])
def test_jobs_outlast_an_outage_of_40_s_whatever_the_keys(key):
    partition, _, _ = node_and_runner(api_key=key)
    submitted = [partition.submit() for _ in range(3)]
    deny_all(partition, 40)
    partition.run(10, answering=True)
    assert [partition.state(job).status for job in submitted] == ["completed"] * 3


def test_jobs_that_every_key_is_denied_time_out_with_that_cause():
    partition, _, _ = node_and_runner(api_key="its own")
    submitted = [partition.submit(timeout_s=150) for _ in range(10)]
    deny_all(partition, 140)
    assert not any(partition.state(job).ended for job in submitted)
    deny_all(partition, 12)
    assert all("denied" in partition.state(job).error.message for job in submitted)
