"""Since which term a node holds that the shard's clock has lost no time."""

import math
from types import SimpleNamespace

import pytest

from keelhaul.consensus.clock_continuity import ClockContinuity
from keelhaul.consensus.messages import Unbroken
from keelhaul.jobs.records import Entry


def reviewed(peers, *, saved=0, offset_s=100.0, is_current=True, loaded_term=8):
    """Each peer is its clock's offset and its term. The node is in term 9, and had offset 100."""
    copies = [SimpleNamespace(clock_s=50 + own_s, unbroken=Unbroken(term)) for own_s, term in peers]
    detector = SimpleNamespace(
        last_heartbeats=lambda: {n: SimpleNamespace(copies=[c]) for n, c in enumerate(copies)},
        peers=[SimpleNamespace(received_at=50)] * len(peers),
    )
    shard = SimpleNamespace(number=0, term=9, clock_offset_s=100.0, unbroken=Unbroken(saved))
    shard.log = SimpleNamespace(last=Entry(loaded_term, 40.0))
    (continuity := ClockContinuity(detector)).resume(shard)
    shard.clock_offset_s, shard.current_at = offset_s, 50 if is_current else -math.inf
    continuity.review(shard)
    return shard.unbroken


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
    assert reviewed(peers, **own).term == clock_term


def test_only_a_log_from_before_the_term_dates_the_outage():
    assert [reviewed([], loaded_term=term).stopped_after_s for term in (8, 9)] == [40, -1]
