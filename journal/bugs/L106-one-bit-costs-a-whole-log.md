# L106: one bad bit in the log's manifest made `recover` give up the log

**Found by** the independent tester of the fixes to recovery (a model).

**How it showed.** On a lone node it exited 0, and 20 of 20 unfinished jobs answered 404, though every record was intact.

**Cause.** Only the manifest has the marks by which the segments are read.

**Fix.** One wrong byte is found by its checksum, as in [L74](L74-recover-needs-the-identity.md). `recover` also reads the copy that a start has set aside, if that is then whole.

**Test.** `tests/contract/recover/test_one_bit_costs_a_whole_log.py`.
