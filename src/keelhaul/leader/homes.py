"""Which holder is a conversation's home, and what leaving it would cost.

Leaders do not talk to each other. They agree on a home because they rank the holders by the same
hash, which is weighted rendezvous hashing. So a holder that is lost, or whose weight falls, gives
up only its own conversations, and each of those always goes to the same other holder.
See journal/keeping-conversations-home.md.
"""

from collections import Counter
from collections.abc import Iterable, Iterator

import numpy as np

from keelhaul.admission.load import MOST_LATE_S
from keelhaul.leader.attached import Attached

# A prompt that too many jobs share spreads over this many holders, and only then to any.
_TRIED = 8
# A turn is held up by about this many times the lateness of its executor's timers.
_WAITS_A_TURN = 10
# Lateness is capped, so a process that is near the cap may be any amount behind.
_MOST_BEARABLE_S = 0.75 * MOST_LATE_S
# A busy leader's prompts of a few minutes, in about 4 MB.
_REMEMBERED = 1 << 16
# A tenant gives up its homes if under this part of its prompts would find a cache there. A few
# repeats more are assumed than were seen, so that this takes hundreds of jobs.
_FEW_REPEATS, _DOUBT = 0.05, 3


class Homes:
    def __init__(self, holders: Iterable[Attached] = ()) -> None:
        self._holders = list(holders)
        self._names = np.array([each.name for each in self._holders], np.uint64)
        weights = [each.load.weight for each in self._holders]
        self._scales = 1 / np.array(weights) if len(set(weights)) > 1 else None

    def of(self, affinity: int) -> Iterator[Attached]:
        """The home first, and then those that stand in for it."""
        # Python's hash of the pair would give some holders several times others' share.
        ranks = self._names * affinity
        if self._scales is not None:
            ranks = np.log(ranks / 2.0**64) * self._scales
        if self._holders:
            yield self._holders[ranks.argmax()]
            yield from [self._holders[place] for place in ranks.argsort()[-2 : -_TRIED - 1 : -1]]


class Repeats:
    """Finds the jobs that need no home, because their tenant hardly ever repeats a prompt."""

    def __init__(self) -> None:
        self._latest, self._earlier = set[int](), set[int]()
        # By tenant: its recent jobs, and how many of them were repeats.
        self._jobs, self._repeats = Counter[str](), Counter[str]()

    def is_one_off(self, tenant: str, affinity: int, partitions: int) -> bool:
        """Counts the job. Of a prompt's earlier uses, each leader has seen only its own part."""
        is_repeat = affinity in self._latest or affinity in self._earlier
        self._latest.add(affinity)
        self._jobs[tenant] += 1
        self._repeats[tenant] += is_repeat
        if len(self._latest) >= _REMEMBERED // 2:
            self._latest, self._earlier = set(), self._latest
            self._jobs, self._repeats = _halved(self._jobs), _halved(self._repeats)
        repeats = (self._repeats[tenant] + _DOUBT) * partitions
        return not is_repeat and repeats < _FEW_REPEATS * self._jobs[tenant]


def _halved(counts: Counter[str]) -> Counter[str]:
    return Counter({tenant: count // 2 for tenant, count in counts.items() if count > 1})


def is_worth_the_wait(late_s: float, rereading_s: float) -> bool:
    return _WAITS_A_TURN * late_s < rereading_s


def bearable_lateness_s(rereading_s: float) -> float:
    """Below this, moving a holder's servers would cost their conversations more than it saves."""
    return min(rereading_s / _WAITS_A_TURN, _MOST_BEARABLE_S)
