# B84: a runner that had said it was ready still refused requests

**Found by** a test of reused keys, which failed about once in twelve runs on busy cores.

**Cause.** A runner's first worker starts the others once it has joined, and then answers `/readyz` with 200. Each of the others listened on the shared port
at once, and answered 503 until it had joined too. A node's workers know their cluster from the folder, so they had no such gap.

**Fix.** A runner's further workers listen only once they are ready. Until then the first takes every connection.

**Test.** `test_a_runner_that_is_ready_stays_so_while_its_other_workers_start` in `tests/contract/runtime/test_runners.py`.
