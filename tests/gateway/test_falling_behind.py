"""When a replica gives up on its readers."""

from types import SimpleNamespace

from keelhaul.eventloop.request_context import PATIENCE_S
from keelhaul.gateway.serving.falling_behind import FallingBehind
from keelhaul.jobs.problem import Lag

TICK_S = 0.05


def ticked(behind_s, *, elected_after_s=None):
    """Keeps a replica current for 20 s, and then leaves it behind. Gives its last verdict."""
    shard = SimpleNamespace(current_at=0.0)
    replica = SimpleNamespace(
        me=0,
        up=True,
        has_majority=True,
        following=[1],
        shards=[shard],
        up_peers=dict,
        membership=SimpleNamespace(is_quorum=lambda nodes: len(nodes) > 1),
    )
    falling_behind = FallingBehind(replica)
    for tick in range(round((20 + behind_s) / TICK_S) + 1):
        replica.stamp = tick * TICK_S
        shard.current_at = min(replica.stamp, 20)
        if elected_after_s is not None and replica.stamp >= 20 + elected_after_s:
            replica.following = [2]
        cause = falling_behind.cause(2.5, is_dropping=False)
    return falling_behind.is_hopeless, cause


def test_a_read_that_times_out_between_two_ticks_is_not_worth_repeating():
    assert ticked(PATIENCE_S - TICK_S) == (True, None)


def test_a_read_is_worth_repeating_after_a_short_lag_or_an_election():
    assert ticked(PATIENCE_S - 1) == (False, None)
    assert ticked(PATIENCE_S, elected_after_s=3) == (False, None)


def test_waiters_are_sent_away_only_after_9_s():
    assert ticked(8.8) == (True, None)
    assert ticked(9.2) == (True, Lag.HOPELESS)
