from types import SimpleNamespace

import pytest
from simulation.script import Script

from keelhaul.consensus.membership import leader_of_term
from keelhaul.consensus.outbox import Gained, Lost
from keelhaul.gateway.serving.condition import Condition
from keelhaul.jobs.records import Accepted
from keelhaul.runtime.starvation import Starvation, StolenTime


def starve(cluster, node, seconds, longest_s, runs_s=(0.01, 0.1)):
    """The node stalls again and again, each time for up to half as long again as its worst yet."""
    random, at, worst_s = cluster.random, 0.0, 0.2
    while at < seconds:
        stall_s = random.uniform(0.5, 1) * min(1.5 * worst_s, longest_s)
        cluster.timeline.after(at, node.process.pause)
        cluster.timeline.after(at + stall_s, node.process.resume)
        at, worst_s = at + stall_s + random.uniform(*runs_s), max(worst_s, stall_s)
    return worst_s


def record_moves(cluster):
    moves, observe = [], cluster.checks.observe

    def recording(process, events):
        moves.extend((process.me, event) for event in events if isinstance(event, Gained | Lost))
        observe(process, events)

    cluster.checks.observe = recording
    return moves


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("size", "starved"), [(3, 1), (3, 2), (3, 3), (5, 2), (5, 4), (12, 5)])
def test_nodes_that_grow_slow_keep_their_shards(size, starved, seed):
    cluster = Script(size, seed=seed)
    stalls_s = [starve(cluster, node, 15, 1.5) for node in cluster.nodes[:starved]]
    cluster.wait(20)
    assert max(stalls_s) > 2 * cluster.setup.limits.silence_s
    assert cluster.moves == 1


@pytest.mark.parametrize(("slow", "bound_s"), [(0, 2.7), (4, 2)])
def test_a_leader_that_dies_is_soon_replaced_though_it_or_a_follower_was_slow(slow, bound_s):
    cluster = Script(5)
    starve(cluster, cluster.nodes[slow], 15, 1.5)
    cluster.wait(10)
    cluster.cut_power(cluster.nodes[0])
    assert cluster.within(bound_s, cluster.is_led)


@pytest.mark.parametrize("seed", range(3))
def test_a_starved_node_that_a_bare_majority_needs_soon_gives_up_on_the_dead_leader(seed):
    cluster = Script(5, shards=1, seed=seed)
    for node in cluster.nodes:
        starve(cluster, node, 25, 1.0 if node.number == 4 else 0.3, runs_s=(0.003, 0.003))
    cluster.wait(10)
    moves = record_moves(cluster)
    for node in cluster.nodes[:2]:
        cluster.cut_power(node)
    assert cluster.within(7.5, lambda: any(isinstance(event, Gained) for _, event in moves))


@pytest.mark.parametrize("seed", range(3))
def test_the_leader_of_a_bare_majority_waits_for_its_slowest_member(seed):
    cluster = Script(7, shards=1, seed=seed)
    for node in cluster.nodes[3:6]:
        cluster.cut_power(node)
    starve(cluster, cluster.nodes[6], 30, 2.0)
    cluster.wait(35)
    assert cluster.moves == 1


def test_patience_with_a_node_ends_once_it_has_long_been_punctual():
    cluster = Script(3)
    starve(cluster, cluster.nodes[0], 10, 1.5)
    cluster.wait(45)
    cluster.cut_power(cluster.nodes[0])
    assert cluster.within(0.7, cluster.is_led)


def test_a_shard_does_not_return_to_a_node_that_keeps_falling_silent():
    cluster = Script(3)
    for _ in range(8):
        cluster.nodes[0].process.pause()
        cluster.wait(3)
        cluster.nodes[0].process.resume()
        cluster.wait(3)
    assert cluster.moves == 2
    assert cluster.within(10, lambda: cluster.leader() == 0)


@pytest.mark.parametrize("seed", range(8))
def test_any_five_of_twelve_fall_silent_and_every_shard_soon_has_a_leader(seed):
    cluster = Script(12, seed=seed)
    for node in [cluster.nodes[0], *cluster.random.sample(cluster.nodes[1:], 4)]:
        cluster.timeline.after(cluster.random.uniform(0, 0.1), node.process.pause)
    cluster.wait(0.1)
    assert cluster.within(0.7, cluster.is_led)


def test_a_successor_that_falls_silent_as_it_stands_costs_one_more_silence():
    cluster = Script(5)
    cluster.cut_power(cluster.nodes[0])
    assert cluster.within(0.7, lambda: leader_of_term(cluster.replica(3).shards[0].term) == 2)
    cluster.cut_power(cluster.nodes[2])
    assert cluster.within(0.7, cluster.is_led)


@pytest.mark.parametrize("apart_s", [0.05, 0.3, 3.0])
def test_when_five_nodes_return_in_turn_the_lead_moves_back_once(apart_s):
    cluster = Script(12)
    for node in cluster.nodes[:5]:
        cluster.kill(node)
        cluster.timeline.after(3 + apart_s * node.number, cluster.start, node)
    cluster.wait(20)
    assert cluster.leader() == 0
    assert cluster.moves == 3


def test_each_move_names_its_cause():
    cluster = Script(3, shards=1)
    moves = record_moves(cluster)
    cluster.nodes[0].process.pause()
    cluster.wait(1)
    cluster.nodes[0].process.resume()
    cluster.wait(6)
    cluster.replica(0).leaving = True
    cluster.wait(1)
    assert moves == [
        (2, Gained(0, "its leader fell silent")),
        (0, Lost(0, "another node stood for it")),
        (2, Lost(0, "it returns to its home node")),
        (0, Gained(0, "its leader handed it over")),
        (0, Lost(0, "this node is stopping")),
        (2, Gained(0, "its leader handed it over")),
    ]


def test_a_late_node_is_shown_as_up_and_a_lost_one_soon_as_down():
    cluster = Script(3)
    condition = Condition(cluster.replica(0), {})
    cluster.nodes[2].process.pause()
    cluster.wait(1.5)
    assert [node.state for node in condition.nodes("", {})] == ["up", "up", "up"]
    cluster.wait(1.5)
    assert [node.state for node in condition.nodes("", {})] == ["up", "up", "down"]


@pytest.mark.parametrize(
    ("gap_s", "cpu_share", "ticks", "is_starved"),
    [
        (0.31, 0.03, 20, True),
        (1.0, 0.03, 4, True),
        (0.1, 0.33, 60, True),
        (0.31, 1.0, 200, False),
        (60.0, 0.0, 1, False),
    ],
    ids=["throttled", "throttled under load", "held to a third", "overloaded", "paused once"],
)
def test_only_a_process_that_is_late_for_long_and_gets_little_cpu_is_starved(
    gap_s, cpu_share, ticks, is_starved
):
    starvation = Starvation(0.0, 0.0)
    for tick in range(1, ticks + 1):
        starvation.observe(tick * gap_s, tick * gap_s * cpu_share, late_s=0.2)
    assert starvation.share > 0.7 if is_starved else starvation.share < 0.2


def test_stolen_time_is_a_share_of_all_cores_and_is_forgotten_in_minutes(monkeypatch):
    times = SimpleNamespace(steal=5000.0)
    monkeypatch.setattr("psutil.cpu_times", lambda: times)
    monkeypatch.setattr("os.cpu_count", lambda: 8)
    stolen, shares = StolenTime(0.0), {}
    for second in range(1, 400):
        times.steal += 3.0 if 10 < second <= 20 else 0.0
        stolen.observe(second)
        shares[second] = stolen.share
    assert shares[10] == 0
    assert shares[20] == pytest.approx(3 / 8)
    assert shares[60] > 0.15 > shares[180]


def test_one_stolen_second_is_too_little_to_move_a_leader(monkeypatch):
    times = SimpleNamespace(steal=5000.0)
    monkeypatch.setattr("psutil.cpu_times", lambda: times)
    monkeypatch.setattr("os.cpu_count", lambda: 8)
    stolen = StolenTime(0.0)
    for second in range(12):
        times.steal += 8.0 if second == 2 else 0.0
        stolen.observe(second)
        assert stolen.share < 0.15
    assert stolen.share > 0.1


def test_an_entry_that_takes_seconds_to_arrive_deposes_no_leader():
    cluster = Script(5, shards=1)
    for link in cluster.links_from(cluster.pick(0), cluster.nodes):
        link.bytes_per_s = 100_000
    leader = cluster.nodes[0].process
    leader.replica.propose(leader.now, 0, Accepted(b"key", "job", "tenant", 0.0, bytes(800_000)))
    leader.settle()
    assert cluster.within(10, lambda: b"key" in leader.replica.shards[0].ledger.live)
    cluster.wait(5)
    assert cluster.moves == 1
