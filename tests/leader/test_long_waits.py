"""Jobs that end for having waited too long."""

from support.scripted_partition import ScriptedPartition

from keelhaul.jobs.request import StepRequest


def test_large_jobs_that_fall_due_together_end_over_several_ticks():
    partition = ScriptedPartition()
    for _ in range(12):
        partition.submit("x" * (6 << 20), timeout_s=1)
    counts = set()
    for _ in range(25):
        partition.run(0.1)
        counts.add(len(partition.leader.jobs))
    assert counts == {12, 9, 6, 3, 0}


def test_the_wait_for_a_removed_model_goes_on_after_a_move():
    partition = ScriptedPartition()
    first = partition.add_executor()
    job = partition.submit(step=StepRequest(models=("gone",)))
    partition.run(200)
    partition.kill(first)
    partition.add_executor()
    partition.run(95)
    assert partition.state(job).error is None
    partition.run(10)
    assert partition.state(job).error.code == "rejected"
