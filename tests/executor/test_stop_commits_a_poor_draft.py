"""A planned stop may cost time, but never a right answer."""

from random import Random

import pytest
from support.scripted_partition import ScriptedPartition, pool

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

    def submit(self, count):
        return [self.partition.submit(deadline_s=120) for _ in range(count)]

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
