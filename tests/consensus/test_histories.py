"""Which copies of a shard are apart after a vouch, and what a skip past the archive keeps."""

from random import Random
from unittest.mock import Mock

import pytest

from keelhaul.consensus.epochs import Fork, History, asking_term, drawn_term, epoch_of
from keelhaul.consensus.membership import Membership, next_term
from keelhaul.consensus.outbox import Outbox
from keelhaul.consensus.shard import Shard
from keelhaul.consensus.skipping import Skipping
from keelhaul.jobs.coverage import Coverage
from keelhaul.jobs.records import Accepted, Deleted, Entry, Failed

NEW_TERM = next_term(drawn_term(asking_term(5), Random(0)), 0)
# It took over a log through entry 100 of term 5, and an archive through entry 200.
FORKS = (Fork(NEW_TERM, 201, (5, 100), (5, 200)),)


@pytest.mark.parametrize(
    ("commit", "rows", "is_cut"),
    [
        ((5, 100), (5, 200), False),
        ((NEW_TERM, 300), (NEW_TERM, 300), False),
        ((5, 101), (5, 90), True),
        ((6, 90), (5, 80), True),
        ((5, 100), (5, 201), True),
        # An archive of an earlier format, whose log is gone.
        ((0, 0), (0, 201), True),
    ],
)
def test_a_copy_is_cut_off_by_what_it_has_committed_or_archived_past_a_fork(commit, rows, is_cut):
    assert History((), commit, rows).is_cut_by(FORKS) == is_cut


def test_terms_still_fit_64_bits_after_a_hundred_thousand_vouches():
    term, random = 0, Random(0)
    for _ in range(100_000):
        before, term = term, next_term(drawn_term(asking_term(term), random), 0)
        assert epoch_of(term) > epoch_of(before) + 1
    assert term < 1 << 63


def skipped(records, rows, newest):
    """The ledger after a skip, of a log whose first entry is committed."""
    outbox, membership = Outbox(), Membership.founding("a")
    shard = Shard(0, membership, Coverage(rows[1], (), rows[0]), outbox)
    shard.extend(0, [Entry(5, 0.0, record) for record in records])
    shard.commit_through(1)
    shard.term, skipping = NEW_TERM, Skipping(Mock(), outbox)
    assert not skipping.skip(0.0, shard, rows, membership)
    skipping.looked_up(outbox.events[-1], newest, 7.0)
    assert skipping.skip(0.0, shard, rows, membership)
    assert shard.log.position == (NEW_TERM, max(rows[1], len(records)) + 1)
    assert shard.clock(0.0) == 7.0
    return shard.ledger


def accepted(key_hash):
    return Accepted(key_hash, "job", "tenant", 0.0, b"")


def test_a_skip_keeps_the_jobs_that_the_archive_has_not_seen_end():
    records = [accepted(b"ended"), Deleted(b"again"), accepted(b"again"), accepted(b"unfinished")]
    ledger = skipped(records, (5, 9), {b"ended": 8, b"again": 2})
    assert ledger.live.keys() == {b"again", b"unfinished"}
    assert (ledger.rows_after, ledger.rows_since(0)) == (9, [])


@pytest.mark.parametrize(("term", "has_ended"), [(5, True), (6, False)])
def test_entries_past_the_archive_count_unless_a_later_term_replaced_them(term, has_ended):
    ledger = skipped([accepted(b"key"), None, Failed(b"key", "cancelled", "")], (term, 2), {})
    assert (b"key" in ledger.newest_row, b"key" in ledger.live) == (has_ended, not has_ended)


def test_a_job_does_not_come_back_from_a_tail_that_a_later_leader_replaced():
    """That leader was sent the job again, and ended it at an index below the tail's."""
    ledger = skipped([None, None, accepted(b"other"), accepted(b"key")], (6, 9), {b"key": 3})
    assert ledger.live.keys() == {b"other"}
