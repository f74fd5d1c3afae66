"""A runner whose file is older than its leader's leaves the work to those that can do it."""

import pytest
from msgspec.structs import replace
from support.scripted_partition import ScriptedPartition, pool

from keelhaul.jobs.request import StepRequest
from keelhaul.routing.interface import Failure, Fault

(MODEL,) = (replace(model, api_key="new", extra_sampling=("top_a",)) for model in pool((2, 4)))


def node_and_runner(**older):
    partition = ScriptedPartition([MODEL])
    node, runner = partition.add_executor(is_runner=False), partition.add_executor()
    runner.configure(partition.now, [replace(MODEL, **older)])
    return partition, node, runner


def refuse(partition, executor, seconds):
    for _ in range(seconds * 10):
        for attempt in list(executor.attempts):
            executor.failed(partition.now, attempt, Failure(Fault.DENIED, "HTTP 401", 401))
        partition.run(0.1)


def test_one_that_lacks_an_option_has_no_slots_until_it_is_reloaded():
    partition, node, runner = node_and_runner(extra_sampling=())
    partition.run(3)
    assert runner.assignment.hold.slots, "a reload that is only a little late moves nothing"
    partition.run(5)
    assert node.assignment.hold.slots and not runner.assignment.hold.slots
    runner.configure(partition.now, [MODEL])
    partition.run(2)
    assert runner.assignment.hold.slots


@pytest.mark.parametrize("older", [{"api_key": "old"}, {"model": "old"}])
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


@pytest.mark.xfail(strict=True, reason="Two executors that have both been denied count as equal.")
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
