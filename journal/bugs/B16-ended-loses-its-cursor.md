# B16: `ended --follow` lost its cursor on SIGTERM

**Found by** the independent tester of the clients and connectors (a model).

**How it showed.** The next run printed every job again.

**Cause.** The cursor is printed at the exit, which SIGTERM skipped.

**Fix.** SIGTERM ends the command between two pages. See also C40.

**Test.** `test_following_the_feed_gives_its_cursor_after_sigterm` in `tests/cli/test_job_commands.py`.

**Cost.** None.
