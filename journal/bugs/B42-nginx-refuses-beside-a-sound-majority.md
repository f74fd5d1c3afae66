# B42: nginx passed on 503s beside a sound majority

**Found by** the independent tester of the fixes to requests (a model).

**How it showed.** With one node dead and one cut off, a few submits in a thousand got the second's 503.

**Cause.** My file for W4 takes the first answer after some failed connections, and concurrent callers made
those likely.

**Fix.** nginx passes over a node for 2 s once it has failed or answered 503, so the next round does not meet
it. Backup lines serve when all are passed over.

**Test.** `test_a_dead_node_and_one_that_refuses_hide_no_sound_one` in
`tests/contract/operations/test_behind_nginx.py`.

**Cost.** A node that answers one 503 gets nothing for 2 s, unless all do.
