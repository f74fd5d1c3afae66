# W19: one 503 counted as having tried a server

**Found by** the independent tester of running steps (a model).

**How it showed.** 5 to 11 of 16 jobs failed `unusable_output` beside a server that never ran them.

**Cause.** One table held both the servers that had judged a step and those that it only shunned.

**Fix.** Those that ran or rejected it are kept apart. The others are preferred, and a busy one is awaited for 30
s.

**Test.** `test_a_server_that_was_only_busy_is_asked_again` in `tests/routing/attempts/test_false_failures.py`.

**Cost.** Beside a server that always says 429, a job that no server can answer fails 30 s later.
