# B55: racing appends or deletions of one job got 504

**Found by** the independent tester of the core (a model).

**How it showed.** With round trips of 80 ms and no fault, 141 of 200 racing appends got 504 in place of 409.

**Cause.** The leader confirmed its lead for each refusal while it held the job's turn, so no two shared a read index.
So it did for `key_ended`.

**Fix.** It confirms after leaving the turn, as it did for `busy`.

**Test.** `test_a_crowds_refusals_wait_for_their_read_index_together` in `tests/leader/test_accepting.py`. The
tester's script now gets 199 replies of 409. The test failed before the fix.

**Cost.** None.
