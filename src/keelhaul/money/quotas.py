"""The tokens that each tenant with a quota has used in the last minute, over the whole cluster.

Each process sends numbered readings until it hears that they are committed. The ledger's page for
the minute holds each process's last number beside the counts, so that a repeat counts once.
Ages pass between machines, and never times, so no two clocks are compared.
"""

import math
from collections import Counter, deque
from collections.abc import Collection, Iterable, Mapping

import msgspec

from keelhaul.jobs.compression import compress, decompress

WINDOW_S = 60


class Reading(msgspec.Struct, frozen=True, array_like=True):
    """What one process used in about a second."""

    number: int
    age_s: float
    # By tenant.
    used: dict[str, int]


class Excess(msgspec.Struct, frozen=True, array_like=True):
    quota: int
    # When the tenant will be below it again, if it uses nothing more.
    until_s: int


class Minute(msgspec.Struct, array_like=True):
    # By tenant, and then by the second of their use.
    used: dict[str, dict[int, int]] = {}
    # By process: the number of its last reading, and the second in which that came.
    last_readings: dict[int, tuple[int, int]] = {}

    @classmethod
    def unpack(cls, body: bytes) -> "Minute":
        return msgspec.msgpack.decode(decompress(body), type=cls) if body else cls()

    def pack(self) -> bytes:
        return compress(msgspec.msgpack.encode(self))

    def numbers(self) -> dict[int, int]:
        return {process: number for process, (number, _) in self.last_readings.items()}

    def take(self, now_s: float, process: int, readings: Iterable[Reading]) -> bool:
        """Returns whether any was new."""
        last, _ = self.last_readings.get(process, (0, 0))
        for reading in (new := [each for each in readings if each.number > last]):
            self.last_readings[process] = reading.number, math.ceil(now_s)
            second = round(now_s - reading.age_s)
            for tenant, tokens in reading.used.items():
                own = self.used.setdefault(tenant, {})
                own[second] = own.get(second, 0) + tokens
        return bool(new)

    def forget(self, through_s: float) -> None:
        for tenant, own in list(self.used.items()):
            for second in [second for second in own if second <= through_s]:
                del own[second]
            if not own:
                del self.used[tenant]
        heard = self.last_readings.items()
        self.last_readings = {process: last for process, last in heard if last[1] > through_s}

    def excesses(self, quotas: Mapping[str, int]) -> dict[str, Excess]:
        """For each tenant that has reached its quota."""
        found = {}
        for tenant, own in self.used.items():
            if tenant in quotas and (used := sum(own.values())) >= quotas[tenant]:
                for second in sorted(own):
                    if (used := used - own[second]) < quotas[tenant]:
                        break
                found[tenant] = Excess(quotas[tenant], second + WINDOW_S)
        return found


class Notice(msgspec.Struct, frozen=True, array_like=True):
    """The only part of the ledger that every process is sent. It is as of `at_s`."""

    at_s: float = 0.0
    excesses: dict[str, Excess] = {}

    @classmethod
    def unpack(cls, body: bytes) -> "Notice":
        return msgspec.msgpack.decode(body, type=cls) if body else cls()

    def wait_s(self, age_s: float, tenant: str, quota: int) -> float:
        """It is positive while the tenant must be refused. The quota may have been raised since."""
        if (excess := self.excesses.get(tenant)) is None or excess.quota < quota:
            return 0.0
        return excess.until_s - self.at_s - age_s


class Meter:
    """One process's readings, until they are committed or too old to matter."""

    def __init__(self) -> None:
        # All that each tenant which has had a quota had used here at the last reading.
        self.totals = Counter[str]()
        self._readings = deque[tuple[int, float, dict[str, int]]]()
        self._number = 0

    def read(self, used_at: float, totals: Counter[str], metered: Collection[str]) -> None:
        # An estimate that proved too high is made up for by later readings.
        added = totals - self.totals
        self.totals.update(added)
        if used := {tenant: added[tenant] for tenant in added if tenant in metered}:
            self._number += 1
            self._readings.append((self._number, used_at, used))

    def unconfirmed(self, now: float) -> list[Reading]:
        while self._readings and now - self._readings[0][1] >= WINDOW_S:
            self._readings.popleft()
        return [Reading(number, now - at, used) for number, at, used in self._readings]

    def note_committed(self, through: int) -> None:
        while self._readings and self._readings[0][0] <= through:
            self._readings.popleft()
