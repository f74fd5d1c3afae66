# W21: `delete_tag` said that nothing had changed, after erasing jobs

**Found by** the independent tester of the core (a model).

**How it showed.** It raised `Unavailable` with 250 of 1,500 jobs gone.

**Cause.** Each round was a new request, with no doubt.

**Fix.** All rounds share one record of tries, which is in doubt after any unfinished round.

**Test.** `test_a_tag_call_that_has_begun_never_says_that_nothing_changed` in `tests/client/test_client_calls.py`.

**Cost.** None.
