import pytest
from msgspec.structs import replace
from support.scripted_partition import ScriptedPartition

from keelhaul.jobs import ledger
from keelhaul.jobs.history import history_of
from keelhaul.jobs.records import Failed
from keelhaul.jobs.spans import Span
from keelhaul.leader.leader import Leader
from keelhaul.leader.protocol import Setback


def archived_row(deadline_s):
    partition = ScriptedPartition()
    partition.add_executor()
    job = partition.submit(steps=3, workflow="review", deadline_s=deadline_s)
    partition.run(3, answering=True)
    assert partition.state(job).status == "completed"
    return partition.replica.shards[0].ledger.newest_row[job.record.key_hash]


@pytest.mark.parametrize("deadline_s", [0.15, 60])
def test_an_executor_makes_the_row_that_its_leader_would_have(monkeypatch, deadline_s):
    monkeypatch.setattr("support.scripted_partition.new_job_id", lambda key_hash: "job_12345678")
    with monkeypatch.context() as patch:
        patch.delattr(ledger, "repack_history")
        patch.delattr(ledger, "facts_of")
        by_executor = archived_row(deadline_s)
    propose = Leader._propose_output
    monkeypatch.setattr(
        Leader,
        "_propose_output",
        lambda *given: propose(*given[:-1], replace(given[-1], summary=None)),
    )
    assert by_executor == archived_row(deadline_s)
    assert by_executor.facts.on_time == (deadline_s == 60)


def test_a_failure_keeps_its_executors_account_of_the_time():
    partition = ScriptedPartition()
    partition.add_executor()
    job = partition.submit()
    partition.run(0.5)
    spans = (Span("failed", 0.0, 0.4, 0, "small"),)
    failed = Failed(job.record.key_hash, "rejected", "No.", job.nonce, spans)
    partition.leader.receive(partition.now, job.executor, [Setback(failed, job.handout)])
    partition.run(0.5)
    row = partition.replica.shards[0].ledger.newest_row[job.record.key_hash]
    assert history_of(row)[-1].record == failed
