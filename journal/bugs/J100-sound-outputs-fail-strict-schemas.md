# J100: sound outputs failed strict schemas

**Found by** the independent tester of the fixes to answers (a model).

**How it showed.** A usual pattern for e-mail addresses, a reference to an `$id`, a null keyword and pydantic's naive times all failed. No release had it.

**Cause.** W135's first fix made each doubt a failure, and these were doubts or the standard's narrowest reading.

**Fix.** Each is now read as its authors mean it.

**Test.** `tests/backends/test_replies_in_doubt.py`.

**Cost.** None.
