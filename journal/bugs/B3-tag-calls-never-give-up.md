# B3: the client's tag calls never gave up

**Found by** a model that read the project's own journal, docs and tests, and the first independent review of
the API (a model).

**How it showed.** They repeated `done: false` with no pause and no end.

**Cause.** Only errors counted against the patience.

**Fix.** A round with no progress counts as a failure.

**Test.** `test_a_tag_call_that_makes_no_progress_gives_up` in `tests/client/test_client_calls.py`.

**Cost.** None.
