"""The new jobs that one process has lately refused, of which nothing else is kept."""

import msgspec

TICK_S = 5
KEPT_S = 1800
_SAMPLED_KEYS = 128
_ABOVE_ALL = b"\xff" * 17


class Refusals(msgspec.Struct):
    # By Unix time, in ticks, oldest first.
    tries: dict[int, int] = {}
    # A client may try one job many times, at any node. So for each key hash below a bound, which
    # samples the same jobs everywhere, this has the number of tries and the last one's tick.
    keys: dict[bytes, tuple[int, int]] = {}
    below: bytes = _ABOVE_ALL

    def note(self, now: float, key_hash: bytes) -> None:
        tick = int(now // TICK_S)
        self.tries[tick] = self.tries.get(tick, 0) + 1
        if key_hash < self.below:
            self.keys[key_hash] = self.keys.get(key_hash, (0, 0))[0] + 1, tick
            if len(self.keys) > _SAMPLED_KEYS:
                self.below = max(self.keys)
                del self.keys[self.below]

    def forget_old(self, now: float) -> None:
        first = (now - KEPT_S) // TICK_S
        self.tries = {tick: count for tick, count in self.tries.items() if tick >= first}
        self.keys = {key: seen for key, seen in self.keys.items() if seen[1] >= first}
        if not self.keys:
            self.below = _ABOVE_ALL
