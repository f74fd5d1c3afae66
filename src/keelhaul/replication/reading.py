"""When a replica may answer a read from its own ledger.

Frames echo each node's stamp, so a frame that echoes a stamp past the read's was sent after the
read began. If a majority still followed one term then, no later term had committed anything, and
the frame of that term's owner says how far it had.
"""

import math

from keelhaul.replication.replica import Replica
from keelhaul.replication.roster import Roster


def echoed_by_a_majority(roster: Roster) -> float:
    """No shard is current for this stamp or a later one, which is cheaper to tell."""
    me = roster.me
    echoes = {node: peer.frame.heard[me] for node, peer in roster.peers.items() if peer.frame}
    return roster.membership.reached_by_quorum(echoes | {me: math.inf}, -math.inf)


def is_current(replica: Replica, number: int, stamp: float) -> bool:
    """Whether the shard has all that was committed when `ask_confirmation` returned `stamp`."""
    roster, shard, term = (
        replica.roster,
        replica.shards[number],
        replica.elections.following[number],
    )
    me, owner = roster.me, replica.owner_of(number)
    # Until an entry of its own term commits, an owner does not know how far earlier terms got.
    if owner is None or not replica.up or shard.log.at(shard.commit).term != term:
        return False
    witnesses = {
        node: frame
        for node, peer in roster.peers.items()
        if (frame := peer.frame) is not None
        and frame.heard[me] > stamp
        and frame.following[number] == term
        and not frame.standing.recovering
        and roster.hears_this_start(frame)
    }
    if not shard.membership.is_quorum({me, *witnesses}):
        return False
    appends = witnesses[owner].appends if owner in witnesses else ()
    return owner == me or any(a.shard == number and a.commit <= shard.commit for a in appends)
