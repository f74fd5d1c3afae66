import math
from random import Random

import msgspec
import pytest
from simulation.script import Script

from keelhaul.consensus.encoding import encode_in_pieces
from keelhaul.consensus.limits import Limits
from keelhaul.consensus.membership import Membership
from keelhaul.consensus.messages import Append, Batch, DurableState, Message, Transfer, pack_entries
from keelhaul.consensus.outbox import Outbox
from keelhaul.consensus.replica import Replica
from keelhaul.consensus.shard import Shard
from keelhaul.jobs.coverage import Coverage
from keelhaul.jobs.ledger import LedgerImage
from keelhaul.jobs.records import Accepted, Entry, Failed, StepDone

FIVE = Membership.founding("abcde")


def test_a_catch_up_turns_to_another_peer_when_its_source_stops_hearing_it():
    cluster = Script(5)
    cluster.commit(0)
    cluster.wipe(1)
    assert cluster.within(1, lambda: len(cluster.replica(1).in_reach()) > 0)
    # Its Fetch is lost, though it goes on hearing the node that it asked.
    cluster.nodes[1].process.pause()
    cluster.wait(0.05)
    cluster.cut([1], [4], both_ways=False)
    cluster.nodes[1].process.resume()
    assert cluster.within(2, lambda: cluster.nodes[1].up)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_a_repacked_job_reaches_its_row_but_no_log_and_goes_with_its_entry(is_replaced):
    def ending(term):
        return Entry(term, 0.0, Failed(b"k", "cancelled", str(term)), repacked_entries=1)

    shard = Shard(0, FIVE, Coverage(), outbox := Outbox())
    entries = [Entry(3, 0.0, Accepted(b"k", "job_1", "acme", 0.0, b"{}")), ending(3)]
    shard.follow(0.0, Append(0, 3, 0, 0, pack_entries(entries), 1, 0.0, {}, {2: b"SMALL"}), 0.0)
    if is_replaced:
        shard.adopt(0.0, Transfer(0, 1, 3, 0.0, [ending(4)]), 0)
    shard.commit_through(2)
    assert (shard.ledger.newest_row[b"k"].records == b"SMALL") != is_replaced
    assert b"SMALL" not in msgspec.msgpack.encode(outbox.changes) and not shard.repacked


def test_a_checkpoint_holds_the_jobs_as_they_were_when_it_was_taken():
    shard = Shard(0, FIVE, Coverage(), Outbox())
    records = [Accepted(key, "job_1", "acme", 0.0, b"{}") for key in (b"a", b"b", b"c")]
    records += [StepDone(b"a", 0, False, b"[]", "job_1"), Failed(b"b", "cancelled", "")]
    shard.extend(0, [Entry(3, 0.0, record) for record in records])
    shard.commit_through(2)
    lazy, then = shard.checkpoint(0, is_lazy=True), shard.checkpoint(0)
    shard.commit_through(5)
    assert msgspec.msgpack.decode(encode_in_pieces(lazy), type=Message) == then


def test_a_replica_is_no_fresher_for_its_clock_being_set_back():
    shard = Shard(0, FIVE, Coverage(), Outbox())
    shard.follow(
        100.0, Append(0, 3, 0, 0, pack_entries([Entry(3, 0.0)]), 1, 30.0, {}), confirmed_at=99.8
    )
    # The new leader's clock resumed from the last entry, 30 s behind the old one's.
    shard.follow(
        101.0, Append(0, 4, 3, 1, pack_entries([Entry(4, 0.0)]), 2, 0.0, {}), confirmed_at=-math.inf
    )
    assert 110.0 - shard.current_at == pytest.approx(10.2)


def test_a_log_from_another_history_stops_the_node_and_is_not_joined_to_its_own():
    shard = Shard(0, FIVE, Coverage(), Outbox())
    shard.extend(0, [Entry(3, 0.0), Entry(3, 1.0)])
    shard.commit_through(2)
    with pytest.raises(RuntimeError, match="gone on without entry 2 of shard 0"):
        shard.adopt(5.0, Transfer(0, 1, 3, 0.0, [Entry(4, 2.0), Entry(4, 3.0)]), 0)
    assert shard.log.position == (3, 2)


def test_a_log_outlives_the_archive_that_it_counts_on():
    tail = [Entry(3, 2.0)]
    checkpoint = Transfer(0, 1, 3, 1.0, tail, LedgerImage({}, [], 1, -1.0, -1.0))
    durable = DurableState(False, False, (1, 9), {}, {}, [3], [3], [2])
    payloads = [msgspec.msgpack.encode(Batch([checkpoint], durable, [1], [0.0], ""))]
    for _ in range(2):
        replica = Replica(FIVE, 0, 1, archived={}, random=Random(0))
        replica.load(0.0, payloads, "boot")
        replica.start()
        assert replica.has_serial
        assert replica.shards[0].log.after(1) == tail
        assert replica.shards[0].gaps == ((0, 1),)
        payloads.append(replica.ready(0.0, may_write=True).write.payload)


def test_large_jobs_that_end_together_do_not_congest_a_node_once_they_are_archived():
    cluster = Script(3, limits=Limits(tail_bytes=10_000, backlog_bytes=100_000))
    leader, slots = cluster.nodes[0].process, [b"%d" % number for number in range(8)]
    for key_hash in slots:
        leader.replica.propose(
            leader.now, 0, Accepted(key_hash, "job", "tenant", 0.0, bytes(30_000))
        )
        cluster.commit(0)
    for key_hash in slots:
        leader.replica.propose(leader.now, 0, Failed(key_hash, "cancelled", ""))
    cluster.commit(0)
    cluster.wait(0.3)
    assert not any(process.replica.congested for process in cluster.running())


def test_a_checkpoint_that_is_encoded_in_pieces_reads_back_the_same():
    cluster = Script(3)
    cluster.commit(0, count=30)
    checkpoint = cluster.replica(0).shards[0].checkpoint(0)
    assert checkpoint.ledger.live
    assert checkpoint.ledger.rows
    assert msgspec.msgpack.decode(encode_in_pieces(checkpoint), type=Message) == checkpoint
