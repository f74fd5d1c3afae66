import pytest
from msgspec.structs import replace
from support.scripted_partition import ScriptedPartition

from keelhaul.jobs import ledger
from keelhaul.leader.leader import Leader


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
