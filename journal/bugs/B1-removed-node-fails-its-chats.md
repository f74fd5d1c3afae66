# B1: removing a node failed every chat that was open on it

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** Chats ended in `outcome_unknown` and waits in 503, though their jobs completed while the
node still ran.

**Cause.** The node begins to drain when its removal is committed, and from then on its replica hears of no
commit.

**Fix.** From its removal on, its workers pass waits, drafts and cancels to the other nodes, as a runner does.
They dial those as soon as the node is on its way out.

**Test.** `test_chats_and_waits_finish_at_a_node_that_is_removed` in
`tests/membership/test_what_done_means.py`.

**Cost.** A wait that was under way may end up to 2.5 s late.

**What failed.** At first a node that returned after its removal passed waits on too, which the check of promises
caught. Only a process that has been up does so now (`test_a_node_that_returns_after_its_removal_serves_no_wait`).

**Options.** Draining a stage earlier would have made the change wait up to 22 s for each removed node's
callers.
