# W87: a restore could bring an ended job back from a tail that was never committed

**Found by** a reading of the code that follows a vouch (a model). It was shown on that code alone, not on real nodes.

**How it showed.** A backup copies a deposed leader's log, whose uncommitted tail accepts a job. The next leader is sent that job again, and ends
it at a lower index, and the backup then copies that archive. After the restore the job was unfinished again, and would run a second time.

**Cause.** An acceptance that came after the archive's newest row for its key was taken for a new use of that key.

**Fix.** That holds only if the tail has the entry that made the row. Otherwise the tail was replaced from there on.

**Test.** `test_a_job_does_not_come_back_from_a_tail_that_a_later_leader_replaced` in `tests/consensus/test_histories.py` failed without the fix.

**Cost.** None.
