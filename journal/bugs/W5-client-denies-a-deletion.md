# W5: the client denied a deletion that it had made

**Found by** the independent tester of the clients (a model).

**How it showed.** When their node was killed, 44 of 50 deletions raised `NotFound` about jobs that they had
erased.

**Cause.** aiohttp repeats a DELETE or PUT by itself, and reports only its last try, which could not connect.

**Fix.** A middleware sees each of aiohttp's tries.

**Test.** `test_a_deletion_that_the_client_denies_erased_nothing` in `tests/operations/test_late_requests.py`.

**Cost.** None.
