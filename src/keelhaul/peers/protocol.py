"""The versions of the peer protocol that this release speaks.

A release speaks its predecessor's version too, and keeps to it, on the wire and on disk, until
`keelhaul finalize` has committed the newer one. Until then a node can go back.

To add a message, record or field that the last release cannot read, or would drop: raise `NEWEST`,
and write it only once `Shard.committed_protocol` has reached that. Version 3, of release 0.5.0, had
another handshake and no range, so no later release speaks it.
"""

from typing import NamedTuple

OLDEST = 4
NEWEST = 5

# The first version that release 0.6.0 does not speak.
AFTER_0_6 = 5


class Versions(NamedTuple):
    oldest: int
    newest: int

    @classmethod
    def own(cls, required: int) -> "Versions":
        """`required` is the version that the log has reached. No older one is spoken after that."""
        return cls(max(OLDEST, required), NEWEST)

    def mismatch(self, theirs: "Versions") -> str:
        """Why the two ends have no version in common, if so."""
        if theirs.newest < self.oldest:
            return f"its release is too old for peer protocol {self.oldest}; upgrade it"
        if self.newest < (needed := max(self.oldest, theirs.oldest)):
            return f"this machine's release is too old for peer protocol {needed}; upgrade it"
        return ""
