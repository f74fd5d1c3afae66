# B67: a deposed leader gave 204 to repeated feedback on a deleted job

**Found by** the fault test `hot-expiring` (seed 51109), and traced by a developer (a model).

**How it showed.** A node that had been cut off for 0.9 s gave 204 to feedback on a job that its successor had deleted.
That is within the 5 s for which a deleted job may be served.

**Cause.** A first verdict proves by its commit that its leader still leads, and a refusal waits for a read index. A
repeated verdict had neither.

**Fix.** It waits for a read index as a refusal does, outside its key's turn. A leader that gets none sends the caller
on. The other replies that propose nothing were read too. A repeated submit or append, and a cancel that finds its job
ended, each end in a read at the caller's node, which follows the rules for reads.

**Test.** `test_a_leader_that_may_be_deposed_sends_repeated_feedback_on` in `tests/leader/test_accepting.py` failed
before the fix.

**Cost.** One round trip for repeated feedback.

**Tried.** By reasoning only: confirming after every feedback would call a saved verdict undone if that read index
failed.
