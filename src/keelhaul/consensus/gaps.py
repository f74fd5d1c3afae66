"""Closes the gaps in an archive that no peer fills: when they expire, or on the operator's word."""

from keelhaul.consensus.catch_up import CatchUp
from keelhaul.consensus.shard import Shard


class Gaps:
    def __init__(self, catch_up: CatchUp) -> None:
        self._catch_up = catch_up
        # By shard: an index, and a time by which every row through it had ended.
        self._ended_by: dict[int, tuple[int, float]] = {}
        # By shard: the index through which missing rows are no longer wanted.
        self._abandoned: dict[int, int] = {}

    def abandon(self, shard: Shard) -> None:
        """Applies to the gaps that the shard has now, and not to later ones."""
        self._abandoned[shard.number] = shard.missing_through

    def review(self, shard: Shard) -> None:
        """Only while a majority is in reach, since a cut hides the peers that have the rows."""
        number, ledger = shard.number, shard.ledger
        if not shard.lacks_rows or shard.commit < shard.missing_through:
            return
        if self._catch_up.may_fill(shard):
            # The operator took the rows for lost, but they are not, even if this peer goes.
            self._abandoned.pop(number, None)
        through, ended_s = self._ended_by.get(number, (0, 0.0))
        if through < shard.missing_through:
            through, ended_s = self._ended_by[number] = shard.missing_through, ledger.last_ended_s
        has_expired = ended_s <= ledger.expired_through_s
        through = through if has_expired else self._abandoned.get(number, 0)
        self._catch_up.give_up(shard, through, has_expired=has_expired)
