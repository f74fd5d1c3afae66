"""How far the copying of ended jobs from peers has got."""

import math
from collections.abc import Iterable

from keelhaul.consensus.shard import Shard
from keelhaul.jobs.coverage import RowRange


class BackfillProgress:
    def __init__(self) -> None:
        self.jobs_copied = 0
        self._indexes_copied = 0

    def count(self, pages: Iterable[RowRange]) -> None:
        for page in pages:
            if page.rows:
                self.jobs_copied += len(page.rows)
                # A page is counted from its first row, because the indexes before it may have
                # expired long ago.
                self._indexes_copied += page.through - page.rows[0].index + 1

    def jobs_left(self, shards: Iterable[Shard]) -> int:
        """An estimate, since gaps are known only as ranges of the log. 0 only if there are none."""
        gaps = [gap for shard in shards for gap in shard.archived.plus(shard.head, shard.head).gaps]
        jobs_an_index = self.jobs_copied / self._indexes_copied if self._indexes_copied else 1.0
        return math.ceil(jobs_an_index * sum(through - after for after, through in gaps))
