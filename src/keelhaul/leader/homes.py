"""Which holder is a conversation's home, and what leaving it would cost.

Leaders do not talk to each other. They agree on a home because they rank the holders by the same
hash, which is weighted rendezvous hashing. So a holder that is lost, or whose weight falls, gives
up only its own conversations, and each of those always goes to the same other holder.
"""

from collections.abc import Iterable

import numpy as np

from keelhaul.admission.load import MOST_LATE_S
from keelhaul.leader.attached import Attached

# A turn is held up by about this many times the lateness of its executor's timers.
_WAITS_A_TURN = 10
# Lateness is capped, so a process that is near the cap may be any amount behind.
_MOST_BEARABLE_S = 0.75 * MOST_LATE_S


class Homes:
    def __init__(self, holders: Iterable[Attached] = ()) -> None:
        self._holders = list(holders)
        self._names = np.array([each.name for each in self._holders], np.uint64)
        self._scales = np.array([1 / each.load.weight for each in self._holders])

    def of(self, affinity: int, count: int) -> list[Attached]:
        """The home first, and then those that stand in for it."""
        # Python's hash of the pair would give some holders several times others' share.
        draws = self._names * np.uint64(affinity)
        ranks = np.log(2.0**64 / draws) * self._scales
        return [self._holders[place] for place in ranks.argsort()[:count].tolist()]


def is_worth_the_wait(late_s: float, rereading_s: float) -> bool:
    return _WAITS_A_TURN * late_s < rereading_s


def bearable_lateness_s(rereading_s: float) -> float:
    """Below this, moving a holder's servers would cost their conversations more than it saves."""
    return min(rereading_s / _WAITS_A_TURN, _MOST_BEARABLE_S)
