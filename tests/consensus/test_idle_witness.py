"""docs/guarantees.md, of too many old and lost disks: "nothing is lost if a node in reach has the
later entries, or saw that disk after a later write".

The witness itself writes no entry after it has seen that disk, and then crashes.
"""

from copy import copy

import pytest
from simulation.script import Script


@pytest.mark.parametrize("seed", range(3))
def test_a_witness_of_one_write_remembers_it_after_a_crash(seed):
    cluster = Script(3, shards=1, seed=seed)
    lost, old, witness = cluster.nodes
    snapshot = copy(old.disk)
    cluster.commit(0)
    cluster.wait(1)
    cluster.kill(witness)
    cluster.commit(0)
    cluster.kill(lost), cluster.kill(old)
    cluster.restore_disk(old, snapshot)
    cluster.empty_disk(lost)
    for node in cluster.nodes:
        cluster.start(node)
    cluster.wait(12)
    assert not cluster.is_led()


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
