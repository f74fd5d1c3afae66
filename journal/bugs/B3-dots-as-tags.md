# B3: the client could not name the tags `.` and `..`

**Found by** a model that read the project's own journal, docs and tests.

**How it showed.** It raised `ValueError`.

**Cause.** URL handling folds them into the path.

**Fix.** Dots are percent-encoded, and the URL is sent as it is.

**Test.** `test_any_tag_can_be_named` in `tests/client/test_client_calls.py`.

**Cost.** None.
