# W83: `/v1/pool` left out a late runner's requests, and did not say so

**Found by** the independent tester of late messages (a model), by reading.

**How it showed.** A runner's replies were 1.3 s late while it ran a step. The pool showed `running` 0 and nothing missing, which
the manual gives as the sign that a draining server may be switched off.

**Cause.** The sums take the reports that come within a second, and only nodes were listed as missing.

**Fix.** `missing_runners` lists the connected runners that gave no report.

**Test.** `test_the_pool_names_a_runner_whose_requests_it_leaves_out` in `tests/contract/runtime/test_runner_beside_nodes.py`, which failed without the fix.

**Cost.** One more field. A runner that is wholly cut off is in no list, since nodes keep no record of runners.
