import math
from random import Random
from types import SimpleNamespace

import pytest
from simulation import endings
from simulation.cluster import Cluster
from simulation.script import Script
from simulation.storm import Storm
from simulation.tuning import draw_setup

from keelhaul.consensus.limits import TICK_S
from keelhaul.consensus.messages import Means
from keelhaul.runtime import headroom
from keelhaul.runtime.headroom import Headroom, IdleTime

STEP_S, CORES = 0.25, 8


class Loaded:
    """A leader needs `needs` of a core. By node, it gets `gets`, and a follower sees `looks`.

    Each node has `spare` idle cores while it leads nothing. A leader gets less once under two are.
    """

    def __init__(self, gets, needs=0.7, looks=None, spare=None, partitions=1):
        nodes = range(len(gets))
        self.gets, self.needs, self.looks = gets, needs, looks or [0.7 * each for each in gets]
        self.spare, self.now = spare or [5] * len(gets), 0
        self.idle = [SimpleNamespace(share=0.0, cores=CORES) for _ in nodes]
        self.clusters = [Script(len(gets), shards=1, settled=False) for _ in range(partitions)]
        self.rooms, self.cpu_s = {}, {}
        for partition, cluster in enumerate(self.clusters):
            for node in nodes:
                placement = cluster.replica(node)._placement
                placement.partition, placement.partitions = partition, max(partitions, 2)
                self.rooms[cluster, node] = Headroom(0, 0, self.idle[node], partition)
                self.cpu_s[cluster, node] = 0
            cluster.wait(3)
        self._first_moves = [cluster.moves for cluster in self.clusters]

    @property
    def leaders(self):
        return [cluster.leader() for cluster in self.clusters]

    @property
    def moves(self):
        return [c.moves - first for c, first in zip(self.clusters, self._first_moves, strict=True)]

    def run(self, seconds):
        """Returns the longest time for which a partition limited jobs."""
        limited_s = dict.fromkeys(self.clusters, 0)
        for _ in range(round(seconds / STEP_S)):
            self.now += STEP_S
            leaders, idle = self.leaders, []
            for node, seen in enumerate(self.idle):
                idle.append(max(self.spare[node] - leaders.count(node) * min(self.needs, 1), 0))
                seen.share += (idle[node] / CORES - seen.share) * STEP_S / 1.5
            for (cluster, node), room in self.rooms.items():
                replica = cluster.replica(node)
                gets = min(self.gets[node], 0.5 + idle[node] / 8 if idle[node] < 2 else 1)
                is_limiting = replica.leads and gets < self.needs
                limited_s[cluster] += STEP_S * is_limiting
                used = min(gets, self.needs if replica.leads else 0.1)
                self.cpu_s[cluster, node] += STEP_S * used
                prompt = 0 if is_limiting else self.looks[node]
                room.observe(self.now, self.cpu_s[cluster, node], prompt, is_limiting=is_limiting)
                replica.means = Means(core_share=room.core_share, behind_ago_s=room.behind_ago_s)
            for cluster in self.clusters:
                cluster.wait(STEP_S)
        return max(limited_s.values())


@pytest.mark.parametrize(
    "load",
    [
        {"gets": [0.6, 1, 1]},
        {"gets": [0.33, 0.33, 1]},
        {"gets": [0.55, 0.6, 0.6, 0.9, 0.6]},
        pytest.param({"gets": [1] * 3, "spare": [2, 2, 3.5]}, id="a slow CPU leaves little idle"),
    ],
)
def test_a_leader_that_is_behind_hands_over_once_to_a_node_with_room(load):
    nodes = Loaded(**load, needs=0.1)
    nodes.run(10)
    nodes.needs = 0.7
    assert nodes.run(20) < 4
    assert nodes.moves == [1]


@pytest.mark.parametrize(
    "load",
    [
        pytest.param({"gets": [0.4, 1, 1], "needs": 0.3}, id="slow but keeping up"),
        pytest.param({"gets": [1, 1, 1], "needs": 5, "spare": [3, 8, 8]}, id="a flood"),
        pytest.param({"gets": [0.4, 0.45, 0.5]}, id="all about as slow"),
        pytest.param({"gets": [1] * 3, "spare": [1.5] * 3}, id="all busy"),
        pytest.param({"gets": [1] * 3, "spare": [1] * 3, "partitions": 4}, id="all overloaded"),
        pytest.param(
            {"gets": [1] * 3, "needs": 0.95, "spare": [1, 2, 3.5], "partitions": 5},
            id="all overloaded, but unequally",
        ),
    ],
)
def test_no_lead_moves_unless_it_is_behind_and_a_peer_has_clearly_more_room(load):
    nodes = Loaded(**load)
    nodes.run(20)
    assert not any(nodes.moves)


@pytest.mark.slow
def test_leads_that_leave_together_settle_where_they_keep_up():
    nodes = Loaded([1] * 4, needs=0.1, spare=[2, 2, 4.5, 4.5], partitions=6)
    nodes.run(10)
    nodes.needs = 0.7
    nodes.run(15)
    assert nodes.run(10) == 0
    assert max(nodes.moves) == 1


def test_a_lead_that_has_just_moved_stays_although_a_third_node_has_room():
    nodes = Loaded([0.3, 0.5, 0.2])
    nodes.run(10)
    nodes.gets[2] = nodes.looks[2] = 1
    nodes.run(20)
    assert (nodes.leaders, nodes.moves) == ([1], [1])
    nodes.run(10)
    assert (nodes.leaders, nodes.moves) == ([2], [2])


def test_the_lead_goes_no_further_once_a_move_has_gained_nothing():
    nodes = Loaded([0.4] * 5, looks=[1] * 5)
    nodes.run(30)
    assert nodes.moves == [1]


def test_the_lead_returns_home_only_once_that_looks_better():
    nodes = Loaded([0.4, 1, 1])
    nodes.run(150)
    assert nodes.moves == [1]
    nodes.looks[0] = nodes.gets[0] = 1
    assert nodes.run(10) == 0
    assert (nodes.leaders, nodes.moves) == ([0], [2])


@pytest.mark.parametrize("size", [3, 7])
def test_the_node_that_would_fill_a_vacancy_does_not_race_the_one_with_room(size):
    for seed in range(8):
        cluster = Script(size, shards=1, seed=seed)
        for old, new in (0, 1), (1, 2):
            cluster.replica(new).means = Means(core_share=1.0)
            cluster.replica(old).means = Means(core_share=0.5, behind_ago_s=0.0)
            cluster.wait(1)
            assert (cluster.leader(), cluster.moves) == (new, new + 1)
            cluster.replica(old).means = Means(behind_ago_s=60.0)


def test_a_lead_that_has_just_moved_does_not_go_on_to_its_home():
    cluster = Script(3, shards=1)
    cluster.replica(0).able = False
    assert cluster.within(5, lambda: cluster.leader() in (1, 2))
    old = cluster.leader()
    cluster.replica(3 - old).means = Means(core_share=1.0)
    cluster.replica(old).means = Means(core_share=0.5, behind_ago_s=0.0)
    cluster.replica(0).able = True
    cluster.wait(5)
    assert cluster.leader() == 3 - old
    cluster.replica(old).means = Means(behind_ago_s=31.0)
    assert cluster.within(5, lambda: cluster.leader() == 0)


def test_a_leader_that_dies_while_it_is_behind_is_replaced_as_quickly_as_any():
    def fail_over_s(means):
        cluster = Script(3)
        cluster.replica(0).means = means
        cluster.wait(1)
        cluster.kill(cluster.machines[0])
        killed_at = cluster.timeline.now
        assert cluster.within(5, cluster.is_led)
        return cluster.timeline.now - killed_at

    assert fail_over_s(Means(behind_ago_s=0.0)) == fail_over_s(Means())


def storm_with_leaders_behind(size, seed):
    """Returns how many elections it held. The simulator's checks raise on any breach."""
    random = Random(f"behind {size} {seed}")
    cluster = Cluster(setup := draw_setup(random, size), random)
    storm = cluster.storm = Storm(cluster)
    for _ in range(40):
        for process in cluster.running():
            ago_s = random.choice([0.0, 60.0, *[math.inf] * size])
            process.replica.means = Means(core_share=random.random(), behind_ago_s=ago_s)
        cluster.timeline.run(0.15 * setup.storm_unit_s)
    storm.end()
    for process in cluster.running():
        process.replica.means = Means()
    endings.all_recover(cluster)
    cluster.close()
    return cluster.counters["election"]


@pytest.mark.parametrize("size", [3, 5])
def test_leads_that_move_for_room_amid_other_faults_lose_nothing(size):
    assert sum(storm_with_leaders_behind(size, seed) for seed in range(3)) > 3


@pytest.mark.parametrize("gaps_s", [[30.0], [TICK_S] * 50])
def test_one_pause_or_a_short_spell_does_not_put_a_leader_behind(gaps_s):
    room, now = Headroom(0, 0, IdleTime(), 0), 0
    for gap_s in gaps_s:
        room.observe(now := now + gap_s, 0, 0, is_limiting=True)
    assert room.behind_ago_s == math.inf


def test_only_the_cores_that_a_process_may_use_count_as_idle(monkeypatch):
    idle = IdleTime()
    monkeypatch.setattr(headroom.os, "sched_getaffinity", lambda _: {0, 2})
    for now in range(100, 104):
        times = [SimpleNamespace(idle=now * share, iowait=0) for share in (0.5, 1, 0)]
        monkeypatch.setattr(headroom.psutil, "cpu_times", lambda percpu, times=times: times)
        idle.observe(now)
    assert (idle.share, idle.cores) == (0.25, 2)
