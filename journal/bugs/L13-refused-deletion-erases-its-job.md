# L13: a deletion that got 409 erased its job later

**Found by** the independent tester of late messages (a model).

**How it showed.** A runner gave up on one node, and passed on another's 409 `not_ended`. The job ended, and
the first try arrived and erased it. Refused feedback and appends took effect likewise.

**Cause.** Only three codes became a 504 after a try in doubt.

**Fix.** Every refusal does, in `in_time`, which all hops share.

**Test.** `test_a_deletion_that_got_409_erases_nothing` in `tests/operations/test_late_requests.py`.

**Cost.** During a fail-over, some 404s and 409s are now 504s.
