"""A router that may start no more steps keeps one of its judge's slots for their grades."""

import pytest
from msgspec.structs import replace
from support.scripted_pool import ScriptedPool, models

from keelhaul.jobs.messages import Message
from keelhaul.jobs.request import StepRequest

SLOTS = {"small-0": 4, "large-0": 4}
LARGE = StepRequest("Do it.", min_model="large")
CHAT = (Message("user", "Add two and two."),)


def running(steps, tokens=300):
    pool = ScriptedPool([replace(m, quality="judge", side_requests=False) for m in models(1)])
    pool.length = lambda attempt: tokens if attempt.graded is None else 1
    pool.text = lambda attempt: attempt.graded and "Yes"
    for step in steps:
        pool.submit(step=step, prefer="speed")
    pool.run(0.5)
    return pool


def lose_slots(pool):
    pool.router.keep_for_grades(SLOTS)
    pool.router.hold(pool.now, pool.models, {})


def pause(pool):
    pool.router.keep_for_grades(SLOTS)
    pool.router.occupy(SLOTS)


@pytest.mark.parametrize("stop", [lose_slots, pause])
@pytest.mark.parametrize("count", [1, 4])
def test_outputs_are_graded_within_the_slots_that_are_reported(stop, count):
    pool = running([LARGE] * count)
    stop(pool)
    reported = [4]
    for _ in range(100):
        reported.append(pool.router.kept_slots().get("large-0", 0))
        pool.run(0.1)
        pool.router.settle_held(pool.now)
        pool.perform()
        assert len(pool.servers["large-0"].streams) <= reported[-1]
    assert reported == sorted(reported, reverse=True)
    assert reported[-1] == 0
    assert [task.results[0].routing[0].judge for task in pool.completed] == ["large"] * count
    assert all(task.results[0].routing[0].quality_score for task in pool.completed)


@pytest.mark.parametrize("stop", [lose_slots, pause])
@pytest.mark.parametrize("count", [1, 4])
def test_a_grade_is_not_given_up_for_the_length_of_the_judges_own_steps(stop, count):
    # A short prompt would suggest that the judge takes seconds to read an output.
    pool = running([replace(LARGE, instruction="Do it. " * 300)] * 4, tokens=3000)
    pool.run(40)
    pool.length = lambda attempt: 300 if attempt.graded is None else 1
    tasks = [pool.submit(step=LARGE, prefer="speed", deadline_s=15) for _ in range(count)]
    pool.run(0.5)
    stop(pool)
    pool.run(10)
    assert all(task.results[0].routing[0].quality_score for task in tasks)


def test_nothing_is_kept_without_an_output_to_grade():
    pool = running([])
    lose_slots(pool)
    assert not pool.router.kept_slots()


def test_nothing_is_kept_once_the_slots_are_back():
    pool = running([LARGE])
    lose_slots(pool)
    assert pool.router.kept_slots()
    pool.router.hold(pool.now, pool.models, SLOTS)
    assert not pool.router.kept_slots()


def test_a_judge_that_hangs_costs_only_the_grade():
    pool = running([LARGE])
    lose_slots(pool)
    while not pool.sent[-1].graded:
        assert not pool.completed
        pool.run(0.1)
    pool.servers["large-0"].hung = True
    pool.run(10)
    assert len(pool.completed) == 1
    assert not pool.router.kept_slots()


def slow_grades(**fields):
    """Four steps of 3 s have begun, and the router knows that a grade takes about 1 s."""
    pool = running([])
    pool.servers["large-0"].prefill_s = 1.0
    pool.length = lambda attempt: 200 if attempt.graded is None else 1
    job = {"step": replace(LARGE, instruction="Do it. " * 3000), "prefer": "speed"}
    for _ in range(8):
        pool.submit(**job, deadline_s=600)
        pool.run(6)
    tasks = [pool.submit(**job, deadline_s=600, **fields) for _ in range(4)]
    pool.run(0.5)
    return pool, tasks


def graded(tasks):
    return sum(r.routing[0].quality_score is not None for task in tasks for r in task.results)


def is_settled(task, stop):
    """With no slots, an ungraded output is ready to move. With no other router, it is committed."""
    if task.results:
        return stop is pause or graded([task])
    return stop is lose_slots and task.stem.ending and not task.has_output


@pytest.mark.parametrize("stop", [lose_slots, pause])
@pytest.mark.parametrize(("left_s", "counts"), [(1, {0}), (5, {1, 2, 3}), (10, {4})])
def test_a_stop_grades_what_it_has_time_for_and_lets_go_of_the_rest(stop, left_s, counts):
    pool, tasks = slow_grades()
    stop(pool)
    pool.router.end_grades_by(pool.now + left_s)
    pool.run(max(left_s, 3) + 0.2)
    assert all(is_settled(task, stop) for task in tasks)
    assert graded(tasks) in counts
    assert not pool.router.kept_slots()


def test_a_stop_does_not_wait_for_a_judge_that_hangs():
    pool, tasks = slow_grades()
    lose_slots(pool)
    while not pool.sent[-1].graded:
        pool.run(0.1)
    pool.servers["large-0"].hung = True
    pool.router.end_grades_by(pool.now + 0.5)
    pool.run(0.7)
    assert all(is_settled(task, lose_slots) for task in tasks)


@pytest.mark.parametrize(("left_s", "count"), [(10, 0), (26, 4)])
def test_a_chat_is_graded_only_if_its_step_could_start_again_within_the_stop(left_s, count):
    pool, tasks = slow_grades(messages=CHAT)
    lose_slots(pool)
    pool.router.end_grades_by(pool.now + left_s)
    pool.run(left_s)
    assert all(task.results for task in tasks)
    assert graded(tasks) == count


@pytest.mark.parametrize(("messages", "counts"), [(CHAT, {1, 2, 3}), (None, {4})])
def test_a_chat_whose_node_may_stop_unheard_of_joins_no_long_queue(messages, counts):
    pool, tasks = slow_grades(messages=messages)
    lose_slots(pool)
    pool.run(10)
    assert all(is_settled(task, lose_slots) for task in tasks)
    assert graded(tasks) in counts
