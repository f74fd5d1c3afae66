# C8: a job on a bad sector was never mended

**Found by** the first independent review of durability (a model).

**How it showed.** The node answered 503 for the job and its feed, and as leader made every node refuse its repeat,
feedback and deletion.

**Cause.** Only a wrong checksum counted as a damaged row.

**Fix.** EIO does too. The peer's copy is written back in place, or else appended and the catalog pointed at it. Text
that cannot be overwritten is tried again later, and fails no commit. An answer that is still arriving is waited for
past the usual second.

**Test.** `test_a_bad_sector_on_the_leader_costs_no_request` in `tests/contract/disk/test_read_errors.py`.

**Cost.** None measured.
