# C46: putting an archive back could stop a bare majority

**Found by** the second independent tester of 0.5.0's fixes to storage and consensus (a model).

**How it showed.** It was only read, and then shown in one process.

**Cause.** It opens the partition afresh, which needs as many peers as any start. Also, a node that is short of room
could be removing that very archive on another thread.

**Fix.** It waits until enough peers are up. Removals take their turn on the salvage's thread, and an archive that has
gone is not put back.

**Test.** `test_it_is_not_put_back_while_the_node_could_not_recover_from_that` and the next in
`tests/disk/test_salvage.py`, which failed before.

**Cost.** In a bare majority, jobs that only that archive has give 503 until a third node is back.
