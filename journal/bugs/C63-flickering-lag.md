# C63: one spell of lag could ban a leader for 16 minutes

**Found by** the last tester of the core (a model), by reading.

**How it showed.** In the simulator, a leader that no peer could replace lagged four times in half a minute. Its partition then did not return to it.

**Cause.** Each new run of late echoes counted as a relapse, which doubles the ban.

**Fix.** It is a relapse only in another term.

**Test.** `test_a_lag_that_flickers_within_one_term_is_one_offence` in `tests/consensus/test_lagging_leaders.py`, which failed without the fix.

**Cost.** None.
