"""Numbers that tell a node's starts apart, and put them in order.

From the top, one holds the version of a membership, a count of starts, and random bits so that a
node with a wiped disk repeats none.
"""

from random import Random

from keelhaul.consensus.shard import Shard

_NONCE_BITS = 32
_VERSION_SHIFT = 50


def least_incarnation(shards: list[Shard]) -> int:
    """The lowest incarnation that a start under the present membership may have.

    The present voters may not have heard of a start under an earlier membership. A later start must
    still have the higher number, or peers would keep the acks of the earlier one. So the
    membership's version is the number's highest part.
    """
    return max(shard.membership.version for shard in shards) << _VERSION_SHIFT


def next_incarnation(above: int, shards: list[Shard], random: Random) -> int:
    starts = (max(above, least_incarnation(shards)) >> _NONCE_BITS) + 1
    return starts << _NONCE_BITS | random.getrandbits(_NONCE_BITS)
