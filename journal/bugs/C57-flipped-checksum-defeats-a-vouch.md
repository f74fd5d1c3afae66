# C57: a bit that flipped in a page's own checksum defeated `--vouch`

**Found by** the independent tester of the last fixes to storage (a model).

**How it showed.** Every read of the page failed, but neither a start nor a scrub saw damage, so nothing was rebuilt.

**Cause.** They tested the checksum only of a page whose hash differed, and the hash leaves it out.

**Fix.** They test every page's.

**Test.** `test_a_flipped_bit_in_a_pages_checksum_is_found_by_a_scrub_and_a_start` in
`tests/storage/test_lost_writes.py`, which failed before.

**Cost.** A few microseconds a page.
