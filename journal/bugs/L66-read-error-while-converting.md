# L66: a passing read error during the conversion destroyed converted jobs

**Found by** the independent testers of stored state and of the operator's tools (models).

**How it showed.** 40 of 80 and 45 of 150 jobs answered 503 for good.

**Cause.** A new segment that could not be read left no gap, since the catalog still covered its range. The node removed it, though the old files were gone.

**Fix.** The segment stays, and mends the rows that the conversion stores as lost. An old file is now read back from the segments just before it goes. Before, a crash between a page's write and its check skipped the check. A start also no longer blames the catalog for a segment's damage. See [the design](../replacing-before-discarding.md).

**Test.** `tests/contract/disk/test_conversion_drops_a_segment.py`, `tests/contract/disk/test_read_error_while_converting.py`.
