"""The versions of the peer protocol that this release speaks.

A release may speak its predecessor's version too. It then keeps to that version, on the wire and on
disk, until `keelhaul finalize` has committed the newer one, and until then a node can go back.
To add a message, record or field that the last release cannot read, or would drop: raise `NEWEST`,
and write it only once `Shard.committed_protocol` has reached that.

Version 6, of release 0.8.0, shares a cluster with no earlier one.
"""

from typing import NamedTuple

OLDEST = 6
NEWEST = 6

FULL_STOP = (
    "it runs a release before 0.8.0; stop the whole cluster and upgrade it, as "
    "docs/runbooks/04-upgrade-to-0.8.0.md says"
)
_AFTER_FULL_STOP = 6


def in_force(recorded: int) -> int:
    """A log that an earlier release wrote may record a version that no peer speaks any more."""
    return max(OLDEST, recorded)


class Versions(NamedTuple):
    oldest: int
    newest: int

    @classmethod
    def own(cls, required: int) -> "Versions":
        """`required` is the version that the log has reached. No older one is spoken after that."""
        return cls(in_force(required), NEWEST)

    @classmethod
    def any_earlier(cls) -> "Versions":
        return cls(0, NEWEST)

    def mismatch(self, theirs: "Versions") -> str:
        """Why the two ends have no version in common, if so."""
        if theirs.newest < _AFTER_FULL_STOP:
            return FULL_STOP
        if theirs.newest < self.oldest:
            return f"its release is too old for peer protocol {self.oldest}; upgrade it"
        if self.newest < (needed := max(self.oldest, theirs.oldest)):
            return f"this machine's release is too old for peer protocol {needed}; upgrade it"
        return ""
