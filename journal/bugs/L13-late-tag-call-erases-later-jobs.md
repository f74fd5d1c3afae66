# L13: a tag call that had returned erased later jobs

**Found by** the independent tester of the clients (a model).

**How it showed.** A paused node resumed and ran an abandoned erase or cancel. 20 of 20 later jobs were
destroyed.

**Cause.** The call listed the tag's jobs as of whenever its handler ran, and nothing looked whether its
caller had gone.

**Fix.** The client lists the tag's newest job first, and every try carries `created_before`. A node drops any
change whose caller has hung up, and a tag call looks again after each list. It asks the kernel, since after a
pause the loop reads a request before it reads the connection's end.

**Test.** `test_a_plain_caller_that_hung_up_on_a_paused_node_changes_nothing` in
`tests/operations/test_late_requests.py`, with and without TLS.

**Cost.** One list before each of the client's tag calls, which therefore need nodes of this release. One
`poll` for each change. Partitions whose leaders' clocks differ can weaken the bound to the look for a
hang-up.
