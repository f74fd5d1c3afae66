"""How long a commit cycle is: short in a small or quiet cluster, and longer in a large, busy one.

A cycle costs every node a write and a heartbeat, however few entries it has. It also lengthens as
this process's CPU runs out. See journal/a-beat-that-follows-the-load.md.
"""

from keelhaul.admission.load import AIM_S
from keelhaul.eventloop.ticks import CYCLE_S

# Small clusters can afford shorter ones. These are pairs of the most nodes and their cycle.
_SHORTER_CYCLES = (3, CYCLE_S / 4), (6, CYCLE_S / 2)
# The share of a core above which a cycle doubles, and that below which it halves again. The first
# pair is for cycles up to `CYCLE_S`, which hardly show in a request's time.
_SHORT_BOUNDS, _LONG_BOUNDS = (0.4, 0.2), (0.8, 0.6)
_LONGEST_S = 2 * CYCLE_S
_MEASURED_S = 0.5
# The load asks for this much for each entry that the cluster's nodes together apply in a second.
# It doubles a cycle on reaching twice its length, and halves it below this share of its length.
_LENGTH_S_AN_ENTRY, _SHORTENS_BELOW = 1.1e-6, 0.7
_LONGEST_FOR_LOAD_S = 4 * CYCLE_S
# For processes that run late. It is reached well before admission refuses jobs.
_MOST_STRETCH, _LATE_AT_LONGEST_S = 3, AIM_S / 2


class Cycle:
    def __init__(self, now: float, cpu_s: float) -> None:
        self.length_s = self._affordable_s = _SHORTER_CYCLES[0][1]
        # What the load alone asks for. It changes seldom, so executors are told of it.
        self.for_load_s = self.length_s
        self._measured_at, self._cpu_s = now, cpu_s
        self._counted: tuple[float, int] | None = None

    def count(self, now: float, entries: int, copies: int) -> None:
        """`entries` is the log's length. The cluster has so many `copies` of all its partitions."""
        then, before = self._counted = self._counted or (now, entries)
        if now - then < _MEASURED_S:
            return
        self._counted = now, entries
        wanted_s = _LENGTH_S_AN_ENTRY * copies * (entries - before) / (now - then)
        if wanted_s >= 2 * self.for_load_s:
            self.for_load_s = min(2 * self.for_load_s, _LONGEST_FOR_LOAD_S)
        while self.for_load_s > max(wanted_s / _SHORTENS_BELOW, _SHORTER_CYCLES[0][1]):
            self.for_load_s /= 2

    def observe(
        self, now: float, nodes: int, cpu_s: float, late_s: float, *, is_refusing: bool = False
    ) -> None:
        """`cpu_s` is this process's so far, and `late_s` the worse of its and its executors'."""
        usual_s = next((cycle_s for most, cycle_s in _SHORTER_CYCLES if nodes <= most), CYCLE_S)
        cycle_s = max(self._affordable_s, usual_s)
        if now - self._measured_at >= _MEASURED_S:
            share = (cpu_s - self._cpu_s) / (now - self._measured_at)
            self._measured_at, self._cpu_s = now, cpu_s
            if share > _bounds(2 * cycle_s)[0]:
                cycle_s = min(2 * cycle_s, _LONGEST_S)
            elif share < _bounds(cycle_s)[1]:
                cycle_s /= 2
        self._affordable_s = cycle_s
        shortage = min(late_s / _LATE_AT_LONGEST_S, 1.0) ** 2
        # A small cluster gives up its shorter cycle sooner than refuse more jobs.
        stretched_s = CYCLE_S if is_refusing else usual_s
        stretched_s *= round(1 + shortage * (_MOST_STRETCH - 1))
        self.length_s = max(cycle_s, stretched_s, self.for_load_s)


def _bounds(cycle_s: float) -> tuple[float, float]:
    return _LONG_BOUNDS if cycle_s > CYCLE_S else _SHORT_BOUNDS
