"""Outputs, ended jobs and labels take only so much room on a link at once."""

from random import Random

import pytest
from support.scripted_partition import ScriptedPartition, pool

from keelhaul.admission import output_window
from keelhaul.admission.output_window import OutputWindow
from keelhaul.jobs.history import history_of
from keelhaul.jobs.records import StepDone
from keelhaul.jobs.request import ForEach, StepRequest
from keelhaul.leader.protocol import Label, Output

WIDE = StepRequest(for_each=ForEach(items=tuple(range(20))))


@pytest.fixture
def partition(monkeypatch):
    """Its windows take one output at a time."""
    monkeypatch.setattr(output_window, "_LEAST_BYTES", 1)
    monkeypatch.setattr(output_window, "_QUEUE_S", 0)
    return ScriptedPartition(pool((4, 128)))


@pytest.mark.parametrize("event", ["nothing", "election", "cancel"])
def test_held_outputs_are_each_committed_once(partition, event):
    executor = partition.add_executor()
    jobs = [partition.submit(step=WIDE, tenant=tenant) for tenant in "aab"]
    partition.stall_notices(executor)
    partition.answer(executor)
    (sent,) = [n for n in partition.stalled[partition.connection(executor)] if type(n) is Output]
    if event == "cancel":
        jobs.remove(job := partition.leader.jobs[sent.record.key_hash])
        partition.leader.fail(partition.now, job, "cancelled", "No.")
    elif event == "election":
        partition.resign()
        partition.elect()
    partition.deliver_notices(executor)
    partition.run(3)
    assert {partition.state(job).status for job in jobs} == {"completed"}
    assert len(partition.sent) == 60 and not partition.bugs


def test_the_leader_holds_what_several_executors_send_at_once(partition):
    executors = [partition.add_executor() for _ in range(2)]
    partition.run(3)
    jobs, shard = [partition.submit(f"Why {n}?") for n in range(8)], partition.replica.shards[0]
    assert all(executor.attempts for executor in executors)
    for executor in executors:
        partition.stall_notices(executor)
        partition.answer(executor)
    while partition.stalled:
        partition.leader.receive(partition.now, *partition.stalled.popitem())
    assert shard.log.last_index == shard.commit + 1
    partition.pump()
    assert {partition.state(job).status for job in jobs} == {"completed"}


def test_tenants_take_turns_and_then_their_jobs():
    window = OutputWindow()
    for name in "ax1", "ax2", "ax3", "ay1", "bz1":
        window.hold(name[0], name[1].encode(), name)
    assert list(iter(window.take, None)) == ["ax1", "bz1", "ay1", "ax2", "ax3"]


@pytest.mark.parametrize(("mib_s", "most"), [(0.5, 16), (4, 64), (128, 2048)])
def test_one_round_trip_sizes_the_window_to_a_second_of_the_link(mib_s, most):
    window, body = OutputWindow(), bytes(64 << 10)

    def fill(now):
        count = 0
        while window.is_free():
            window.note_sent(now, StepDone(b"job", count, False, body))
            count += 1
        return count

    for step in range(fill(0.0)):
        window.note_committed(1 / mib_s, b"job", step)
    assert fill(1 / mib_s) == most


def test_jobs_that_end_together_are_not_all_sent_again():
    partition, random = ScriptedPartition(), Random(0)
    texts, shard = [random.randbytes(20_000).hex() for _ in range(100)], partition.replica.shards[0]
    for _ in range(2):
        for job in (jobs := [partition.submit(step=StepRequest(prompt=text)) for text in texts]):
            partition.leader.fail(partition.now, job, "cancelled", "No.")
        assert 1_000_000 < sum(map(len, shard.repacked.values())) < 1_100_000
        partition.pump()
        assert [partition.state(job).submitted.steps[0].prompt for job in jobs] == texts


def test_labels_wait_until_their_executor_has_read_the_last_ones():
    partition, learned = ScriptedPartition(), []
    executor = partition.add_executor()
    job = partition.submit(Random(0).randbytes(600_000).hex(), step=StepRequest(prompt="Hello."))
    partition.run(1, answering=True)
    history = history_of(partition.replica.shards[0].ledger.newest_row[job.record.key_hash])
    executor.router.feedback = lambda now, task, correct: learned.append(correct)
    partition.delay_orders(executor)
    for correct in (verdicts := [True, True, True, False, False]):
        partition.leader.label(history, correct)
    partition.run(0.5)
    assert [type(each) for each in partition.late[partition.connection(executor)]].count(Label) == 2
    partition.deliver_orders(executor)
    partition.run(2)
    assert learned == verdicts
