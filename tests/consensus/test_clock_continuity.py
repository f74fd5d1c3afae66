"""Since which term a node holds that the shard's clock has lost no time."""

import math
from types import SimpleNamespace

import pytest

from keelhaul.consensus.clock_continuity import ClockContinuity


def reviewed(peers, *, saved=0, offset_s=100.0, is_current=True):
    """Each peer is its clock's offset and its term. The node is in term 9, and had offset 100."""
    copies = [SimpleNamespace(clock_s=50 + own_s, clock_term=term) for own_s, term in peers]
    detector = SimpleNamespace(
        last_heartbeats=lambda: {n: SimpleNamespace(copies=[c]) for n, c in enumerate(copies)},
        peers=[SimpleNamespace(received_at=50)] * len(peers),
    )
    shard = SimpleNamespace(number=0, term=9, clock_offset_s=100.0)
    (continuity := ClockContinuity(detector)).resume(shard, saved)
    shard.clock_offset_s, shard.current_at = offset_s, 50 if is_current else -math.inf
    continuity.review(shard)
    return shard.clock_term


@pytest.mark.parametrize(
    ("peers", "own", "clock_term"),
    [
        pytest.param([(100, 0)], {"is_current": False}, 0, id="all booted, and none leads"),
        pytest.param([(100, 0), (100, 9)], {}, 9, id="all booted"),
        pytest.param([(100, 0), (100.1, 2)], {}, 2, id="one stayed on"),
        pytest.param([(280, 2)], {}, 9, id="one stayed on, but the log lost its clock"),
        pytest.param([(100, 7)], {}, 7, id="refilled after an outage"),
        pytest.param([(100, 9)], {"saved": 2}, 2, id="only its node was restarted"),
        pytest.param([(40, 9)], {"saved": 2, "offset_s": 40}, 9, id="a leader set it back"),
    ],
)
def test_the_term_since_which_the_clock_has_run(peers, own, clock_term):
    assert reviewed(peers, **own) == clock_term
