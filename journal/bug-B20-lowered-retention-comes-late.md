# B20: a lowered retention came up to 30 s late

**Found by** the tester of the operator's tools (a model).

**How it showed.** A job was served for 34 s under a retention of 5 s.

**Cause.** The next expiry was timed by the old value.

**Fix.** The leader keeps the time of the last expiry instead.

**Test.** `test_a_lowered_retention_applies_at_once` in `tests/consensus/test_real_restarts.py`.

**Cost.** None.
