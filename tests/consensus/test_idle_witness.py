"""docs/guarantees.md, of too many old and lost disks: "nothing is lost if a node in reach has the
later entries, or saw that disk after a later write".

The witness itself writes no entry after it has seen that disk, and then crashes.
"""

from copy import copy

import pytest
from simulation.script import Script
from support.open_bugs import open_bug


def waits_after_a_crash(cluster, idle):
    """`idle` runs between the write that the witness sees and its crash."""
    lost, old, witness = cluster.nodes
    snapshot = copy(old.disk)
    cluster.commit(0)
    idle()
    cluster.kill(witness)
    cluster.commit(0)
    cluster.kill(lost), cluster.kill(old)
    cluster.restore_disk(old, snapshot)
    cluster.empty_disk(lost)
    for node in cluster.nodes:
        cluster.start(node)
    cluster.wait(12)
    return not cluster.is_led()


@pytest.mark.parametrize("seed", range(3))
def test_a_witness_of_one_write_remembers_it_after_a_crash(seed):
    cluster = Script(3, shards=1, seed=seed)
    assert waits_after_a_crash(cluster, lambda: cluster.wait(1))


def test_so_does_one_that_has_been_through_many_lulls():
    cluster = Script(3, shards=1)
    for _ in range(8):
        cluster.commit(0)
        cluster.wait(10)
    assert waits_after_a_crash(cluster, lambda: cluster.wait(1))


@open_bug("L133", "commits are on a majority")
def test_so_does_one_that_crashes_as_soon_as_it_has_seen_the_write():
    cluster = Script(3, shards=1)
    seen, earlier = cluster.replica(2)._detector, cluster.replica(1)._writes.serial

    def see():
        assert cluster.within(1, lambda: seen.witnessed[1] > earlier)

    assert waits_after_a_crash(cluster, see)


@pytest.mark.parametrize("size", [1, 3, 5])
def test_an_idle_cluster_then_stops_writing(size):
    cluster = Script(size, shards=1)
    cluster.commit(0)
    cluster.wait(1)
    before = [cluster.replica(number)._saved for number in range(size)]
    cluster.wait(10)
    assert all(cluster.replica(number)._saved is saved for number, saved in enumerate(before))


def test_a_node_with_no_room_for_entries_seldom_writes_its_busy_peers_serials(monkeypatch):
    cluster = Script(3, shards=1, requests_per_s=20)
    monkeypatch.setattr(cluster.replica(2), "_take_appends", lambda *_: None)
    cluster.wait(1)
    segments = cluster.nodes[2].disk.segments
    before = sum(map(len, segments))
    cluster.wait(30)
    assert 0 < sum(map(len, segments)) - before < 10
