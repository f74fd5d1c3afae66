"""A planned stop may cost time, but never a right answer."""

import math
from random import Random

import pytest
from support.open_bugs import open_bug
from support.scripted_partition import ScriptedPartition, pool

from keelhaul.jobs.messages import Message
from keelhaul.routing.interface import Completion


class Scored:
    """A small model that is wrong a quarter of the time, a large one, and scores that tell."""

    def __init__(self, has_successor=True):
        self.partition, self.random = ScriptedPartition(pool((1, 32), (1, 4))), Random(0)
        self.old = self.partition.add_executor()
        if has_successor:
            # It must be there to hear what is learned: this leader gives a newcomer nothing.
            self.partition.add_executor(is_runner=False)
        for _ in range(8):
            self.submit(24)
            self.run(15)

    def submit(self, count, **fields):
        return [self.partition.submit(deadline_s=120, **fields) for _ in range(count)]

    def run(self, seconds):
        partition = self.partition
        for _ in range(round(seconds * 10)):
            partition.run(0.1)
            for executor in partition.executors.values():
                for attempt in list(executor.attempts):
                    attempt.first_heard_at = attempt.first_heard_at or partition.now
                    attempt.last_heard_at = partition.now
                    if partition.now - attempt.started_at > (
                        0.15 if attempt.model == "m0" else 1.5
                    ):
                        executor.finished(partition.now, attempt, self.output(attempt))
            partition.pump()
        assert not partition.bugs

    def output(self, attempt):
        if attempt.model == "m0" and self.random.random() < 0.25:
            return Completion("WRONG", "stop", 3, quality_score=self.random.uniform(0.02, 0.1))
        return Completion("RIGHT", "stop", 3, quality_score=self.random.uniform(0.9, 0.99))

    def outputs(self, jobs):
        states = [self.partition.state(job) for job in jobs]
        assert {state.status for state in states} == {"completed"}
        return {state.progress.results[0].output for state in states}


@pytest.mark.parametrize(
    ("event", "after_s"), [("none", 0), ("stop", 0), ("stop", 0.6), ("stop_at_once", 0.3)]
)
def test_a_draft_that_needs_a_second_attempt_gets_one(event, after_s):
    scored = Scored()
    partition = scored.partition
    jobs = scored.submit(60)
    scored.run(after_s)
    if event != "none":
        scored.old.drain(partition.now)
    if event == "stop_at_once":
        scored.old.stop_starting()
    scored.run(4)
    assert event == "none" or not scored.old.runs
    scored.run(60)
    assert scored.outputs(jobs) == {"RIGHT"}


def test_the_last_executor_leaves_a_poor_draft_uncommitted_and_may_exit():
    scored = Scored(has_successor=False)
    jobs = scored.submit(60)
    scored.old.drain(scored.partition.now)
    scored.old.stop_starting()
    scored.run(3)
    assert scored.old.is_idle
    done = [job for job in jobs if scored.partition.state(job).status == "completed"]
    assert scored.outputs(done) == {"RIGHT"}


def chats_in_a_stop(left_s):
    """Returns the ids of the chats that got any draft, that got a sound one, and that ended."""
    scored, drafted, sound = Scored(has_successor=False), set(), set()
    partition, make = scored.partition, scored.output

    def output(attempt):
        draft = make(attempt)
        if attempt.task.request.messages is None:
            # The last of the jobs that taught the router may still be running.
            return draft
        drafted.add(attempt.task.id)
        if draft.text == "RIGHT" and not attempt.is_side:
            sound.add(attempt.task.id)
        return draft

    scored.output = output
    chats = scored.submit(60, messages=(Message("user", "Hello."),))
    scored.run(0.1)
    scored.old.drain(partition.now)
    scored.old.stop_starting()
    scored.old.router.end_grades_by(partition.now + left_s)
    scored.run(3)
    done = [chat for chat in chats if partition.state(chat).status == "completed"]
    assert scored.outputs(done) == {"RIGHT"}
    return drafted, sound, {chat.record.job_id for chat in done}


@pytest.mark.parametrize("left_s", [1, 24])
def test_a_stop_commits_a_chats_sound_draft(left_s):
    """B181. Its caller could not follow it to another machine."""
    drafted, sound, done = chats_in_a_stop(left_s)
    assert done == sound < drafted


def test_a_doubted_one_starts_again_if_the_process_does_not_stop():
    _, sound, done = chats_in_a_stop(left_s=math.inf)
    assert done < sound


@open_bug("W215", "a chat broke")
def test_a_chat_whose_draft_is_poor_ends_within_the_stop_too():
    drafted, _, done = chats_in_a_stop(left_s=1)
    assert done == drafted, "a chat broke"
