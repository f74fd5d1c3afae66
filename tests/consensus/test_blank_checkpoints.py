"""A node that has only heard of deletions saves no text of those jobs, and ends up as the rest."""

from random import Random

import msgspec
import pytest

from keelhaul.consensus.encoding import encode_in_pieces
from keelhaul.consensus.membership import Membership
from keelhaul.consensus.messages import Transfer
from keelhaul.consensus.outbox import Outbox
from keelhaul.consensus.shard import Shard
from keelhaul.jobs.coverage import Coverage
from keelhaul.jobs.ledger import Ledger
from keelhaul.jobs.records import Accepted, Deleted, Entry, StepDone


def new_shard():
    return Shard(0, Membership.founding("abc"), Coverage(), Outbox())


def history(random):
    """Few keys, so that each is used again. Also returns the numbers of the deleted jobs."""
    ledger, entries, deleted = Ledger(), [], set()
    for index in range(1, 61):
        key = b"%d" % random.randrange(5)
        job, row = ledger.live.get(key), ledger.newest_row.get(key)
        if job and random.random() < 0.2:
            record = Accepted(key, "rival", "tenant", 0.0, b"ignored")
        elif job:
            text, is_last = f"<{job.nonce}>".encode(), random.random() < 0.5
            record = StepDone(key, job.next_step, is_last, text, job.nonce)
        elif row and row.job_id:
            record = Deleted(key, row.index, row.as_counted())
            deleted.add(row.job_id)
        else:
            record = Accepted(key, str(index), "tenant", 0.0, b"<%d>" % index)
        entries.append(Entry(1, float(index), record))
        ledger.apply(index, entries[-1])
    return ledger, entries, deleted


@pytest.mark.parametrize("seed", range(5))
def test_wherever_it_fell_behind(seed):
    ledger, entries, deleted = history(random := Random(seed))
    rows = ledger.rows_since(0)
    for last in range(1, len(entries)):
        behind, restarted = new_shard(), new_shard()
        behind.splice(0, entries[:last])
        behind.commit_through(random.randint(0, last))
        behind.hear_of_deletions({row.key_hash: row.counted.index for row in rows if row.counted})
        saved = encode_in_pieces(behind.checkpoint(0, is_lazy=True))
        assert not [job for job in deleted if f"<{job}>".encode() in saved]

        restarted.install(msgspec.msgpack.decode(saved, type=Transfer))
        restarted.splice(last, entries[last:])
        restarted.commit_through(len(entries))
        own = restarted.ledger
        assert (own.live, own.live_bytes) == (ledger.live, ledger.live_bytes)
        assert all(row in rows for row in own.rows_since(0))
        assert all(row in own.rows_since(0) for row in rows if row.job_id not in deleted)
