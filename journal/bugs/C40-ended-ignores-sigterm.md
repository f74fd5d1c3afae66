# C40: `ended` ignored SIGTERM while its reader had stalled

**Found by** the independent tester of the fixes to requests (a model).

**How it showed.** It ran on with its pipe full.

**Cause.** My fix of B16 handled the signal on the event loop, which the write held.

**Fix.** The handler is Python's own. A page gets 2 s to end, and then the cursor of the last whole page is
printed.

**Test.** `test_following_the_feed_ends_on_sigterm_though_its_reader_has_stalled` in
`tests/cli/test_job_commands.py`.

**Cost.** None.
