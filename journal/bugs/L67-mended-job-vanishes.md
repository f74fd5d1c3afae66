# L67: a job that was once mended vanished when its segment was copied again

**Found by** the independent tester of stored state (a model).

**How it showed.** One node answered 404 for the job, and left it out of lists and the feed.

**Cause.** A repair that moves a row blanks its old frame, as a deletion does. With the later batch damaged, the first passed for whole.

**Fix.** A deletion marks its blank, in a byte that 0.6.0 ignores. An unmarked blank closes a gap only if nothing after it is damaged, or the segment's journal or index places none of its rows in the damage. A read that meets one takes it for damage, unless it finds the deletion.

**Test.** `tests/contract/disk/test_mended_job_vanishes.py`, `tests/disk/test_replacing_before_discarding.py`.
