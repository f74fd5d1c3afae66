# L69: a kill and then a power loss cost a single node a batch

**Found by** the independent tester of power losses (a model).

**How it showed.** The start was refused, and after `--vouch` 20 of 20 intact jobs were 404.

**Cause.** A start took in a batch that had no journal entry, and wrote none. One torn erasure then voided the batch. The vouch looked neither at the log nor at the rest of that file.

**Fix.** An erasure or an append first writes the missing entries. Every start fills gaps from its log, and a vouch or a recovery reads a segment's damaged tail. A tail behind a read error is never cut off, and any tail is read from the disk and not from the cache.

**Test.** `tests/contract/disk/test_torn_erasure.py`, `tests/disk/test_replacing_before_discarding.py`.
