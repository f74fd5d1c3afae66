# J49: a schema check outlived its killed node

**Found by** the independent tester of the clients and connectors (a model).

**How it showed.** A slow check ran on for 17 s after its node was killed.

**Cause.** The checker noticed only when it next used its pipes.

**Fix.** A thread of the checker waits for its input to close, and ends the process.

**Test.** `test_a_check_ends_with_the_process_that_asked_for_it` in `tests/backends/test_schema_checks.py`,
which failed before.

**Cost.** An idle thread in each checker.
