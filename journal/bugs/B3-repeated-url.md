# B3: a repeated `--url` could raise IndexError

**Found by** a model that read the project's own journal, docs and tests.

**How it showed.** `reconfigure` could end in a traceback.

**Cause.** Adding URLs removed repeats, and so shortened the list under the current index.

**Fix.** Adding only appends.

**Test.** `test_a_repeated_url_stays_usable_when_more_are_added` in `tests/client/test_client_calls.py`.

**Cost.** None.
