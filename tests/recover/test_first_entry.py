"""What a recovered shard keeps of a log whose archive reaches further."""

from unittest.mock import Mock

from keelhaul.consensus.membership import Membership
from keelhaul.consensus.outbox import Outbox
from keelhaul.consensus.shard import Shard
from keelhaul.jobs.coverage import Coverage
from keelhaul.jobs.ledger import Ledger
from keelhaul.jobs.records import Accepted, Deleted, Entry, Failed
from keelhaul.recover.first_entry import first_checkpoint


def recovered(records, rows, newest):
    """The ledger from a log of term 5 whose first entry is committed."""
    membership = Membership.founding("a")
    shard = Shard(0, membership, Coverage(), Outbox())
    shard.extend(0, [Entry(5, 0.0, record) for record in records])
    shard.commit_through(1)
    archive = Mock(
        archived=lambda: {0: Coverage(rows[1], (), rows[0])},
        uploads=lambda _: set(),
        likely_indexes=lambda _: newest,
        last_ended_s=lambda _: 7.0,
    )
    checkpoint = first_checkpoint(shard, archive, 9, membership)
    assert (checkpoint.index, checkpoint.index_time_s) == (max(rows[1], len(records)) + 1, 7.0)
    return Ledger(checkpoint.ledger)


def accepted(key_hash):
    return Accepted(key_hash, "job", "tenant", 0.0, b"")


def test_it_keeps_the_jobs_that_the_archive_has_not_seen_end():
    records = [accepted(b"ended"), Deleted(b"again"), accepted(b"again"), accepted(b"unfinished")]
    ledger = recovered(records, (5, 9), {b"ended": 8, b"again": 2})
    assert ledger.live.keys() == {b"again", b"unfinished"}
    assert (ledger.rows_after, ledger.rows_since(0)) == (9, [])


def test_a_key_that_is_used_again_within_the_tail_keeps_its_new_job():
    second = Accepted(b"key", "second", "tenant", 0.0, b"")
    records = [accepted(b"key"), Failed(b"key", "cancelled", ""), Deleted(b"key"), second]
    assert recovered(records, (5, 4), {b"key": 3}).live[b"key"][0].record == second


def test_entries_past_the_archive_count():
    records = [accepted(b"key"), None, Failed(b"key", "cancelled", ""), Deleted(b"old")]
    ledger = recovered(records, (5, 2), {})
    assert (ledger.newest_row.keys(), ledger.live) == ({b"key", b"old"}, {})


def test_a_tail_that_a_later_term_may_have_replaced_deletes_no_job_and_doubles_none():
    records = [None, None, accepted(b"ended"), Deleted(b"old"), accepted(b"acknowledged")]
    ledger = recovered(records, (6, 2), {b"ended": 2})
    assert (ledger.live.keys(), ledger.newest_row) == ({b"acknowledged"}, {})


def test_a_job_does_not_come_back_from_a_tail_that_a_later_leader_replaced():
    """That leader was sent the job again, and ended it at an index below the tail's."""
    ledger = recovered([None, None, accepted(b"other"), accepted(b"key")], (6, 9), {b"key": 3})
    assert ledger.live.keys() == {b"other"}
