"""Virtual time: the only thing that makes anything happen."""

from heapq import heappop, heappush
from itertools import count

_MOST_EVENTS = 2_000_000


class Timeline:
    def __init__(self):
        self.now = 0.0
        self._events = []
        self._order = count()

    def at(self, time, action, *arguments):
        heappush(self._events, (time, next(self._order), action, arguments))

    def after(self, delay_s, action, *arguments):
        heappush(self._events, (self.now + delay_s, next(self._order), action, arguments))

    def run(self, for_s):
        events, end = self._events, self.now + for_s
        for _ in range(_MOST_EVENTS):
            if not events or events[0][0] > end:
                self.now = end
                return
            self.now, _, action, arguments = heappop(events)
            action(*arguments)
        raise TimeoutError("something spins without letting time pass")

    def run_until(self, condition, within_s, step_s=0.05):
        """Returns whether the condition came true in time."""
        deadline = self.now + within_s
        while not condition():
            if self.now >= deadline:
                return False
            self.run(step_s)
        return True
