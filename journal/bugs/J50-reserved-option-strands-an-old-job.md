# J50: a job of 0.3.0 with `n` in its `sampling` never ran after the upgrade

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** The job was running at the upgrade, and stayed `accepted`.

**Cause.** 0.3.0 took reserved options and did not send them. A step now waits for a model that lists its options in
`extra_sampling`, and no model may list a reserved one.

**Fix.** They no longer confine a stored step, and are still not sent. A new step is still refused.

**Test.** `tests/config/test_permitted.py`, which failed without the fix, and the tester's script.

**Cost.** None. A stored step with any other unlisted option still waits for the upgrade step that adds it to `extra_sampling`.
