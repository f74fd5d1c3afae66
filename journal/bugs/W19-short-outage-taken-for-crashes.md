# W19: three seconds of 502 failed jobs as having crashed four servers

**Found by** the independent tester of running steps (a model).

**How it showed.** 7 to 10 of 10 jobs on 60 servers.

**Cause.** Each retry met a server that was dead already, and counted as its cause.

**Fix.** From its second loss on, a step goes only to a server that has shown life since the last. A few are probed
at once for it.

**Test.** `test_servers_that_were_out_already_were_not_crashed_by_a_step` in
`tests/routing/attempts/test_false_failures.py`.

**Cost.** A few probes for each such retry.

**What failed.** At first a step that came from another executor skipped this check, since it had crashes but no
avoided servers. The test for J10 showed that.
