# L92: mended jobs vanished if a read error cleared between two passes over a stray

**Found by** the tester of the fixes to storage after 0.6.0 (a model). It is a case of L67 that the fix had missed.

**How it showed.** 10 of 10 jobs answered 404 at all three nodes.

**Cause.** The first pass could not read a batch with blanks, and so did not know which rows had been moved. The second read it, and took it for whole.

**Fix.** A batch with an unmarked blank counts only if both passes have read it.

**Test.** `test_the_blank_of_a_moved_row_closes_no_gap_after_a_survey_that_failed` in `tests/disk/test_replacing_before_discarding.py`.
