# B69: a cancel or a closing append got 504 if its job was deleted at once

**Found by** a tester or developer of 0.5.0 (a model), as a lead.

**How it showed.** With no fault, 4 of 62,756 calls did. It happens every time at a follower whose messages take 0.3 s
to reach the leader.

**Cause.** The reply is a read that follows the change. If another caller deleted the job in between, that read found
nothing, and a refusal after a change becomes a 504.

**Fix.** The reply then comes from the job's row, which the ledger keeps in memory for a while. Only a job that ended
during the request is shown so, and the deletion is then concurrent with it.

**Test.** `test_a_change_returns_its_job_even_if_that_is_deleted_at_once` in `tests/operations/test_late_requests.py`
failed before the fix.

**Cost.** None. It is still a 504 if the row has left memory, or if an append is repeated on a job that had ended
before.

**Tried.** By reasoning only: a 404 would say that the change did nothing.
