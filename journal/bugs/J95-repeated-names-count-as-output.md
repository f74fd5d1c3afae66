# J95: a call of 78 kB failed as over 1 MiB

**Found by** the independent tester of costly inputs (a model).

**How it showed.** The server repeated the call's id and name in every fragment.

**Cause.** Each repeat counted toward the output's size.

**Fix.** Only what is kept counts.

**Test.** `tests/backends/test_odd_replies.py`.

**Cost.** None.
