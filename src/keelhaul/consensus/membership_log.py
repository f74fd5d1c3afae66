"""The memberships in one shard's log. The newest is in force, whether or not it is committed."""

import msgspec

from keelhaul.consensus.membership import Membership
from keelhaul.jobs.records import Entry, Reconfigured

_decode = msgspec.msgpack.Decoder(Membership).decode


def as_record(membership: Membership) -> Reconfigured:
    return Reconfigured(msgspec.msgpack.encode(membership))


class MembershipLog:
    def __init__(self, index: int, membership: Membership) -> None:
        """`membership` is the one in force at `index`, which is committed."""
        self._entries = [(index, membership)]
        self.newest = membership
        # The index of the newest membership in the log, or else some later index that is committed.
        self.newest_index = index

    def at(self, index: int) -> Membership:
        return next(membership for at, membership in reversed(self._entries) if at <= index)

    def decided(self, commit: int) -> Membership:
        """The newest membership known to be committed. A leader adds one only once the last is."""
        is_committed = self.newest_index <= commit or len(self._entries) == 1
        return self.newest if is_committed else self._entries[-2][1]

    @property
    def announces_upgrade(self) -> bool:
        """Whether the newest changes nothing but the version. A checkpoint does not keep this."""
        before = self._entries[-2:][0][1]
        return self.newest == before.upgraded(before.protocol)

    def extend(self, index: int, entries: list[Entry]) -> None:
        """Follow the log as it is cut after `index` and gains `entries`."""
        while self._entries[-1][0] > index:
            self._entries.pop()
        for at, entry in enumerate(entries, start=index + 1):
            if type(entry.record) is Reconfigured:
                self._entries.append((at, _decode(entry.record.body)))
        self.newest_index, self.newest = self._entries[-1]
