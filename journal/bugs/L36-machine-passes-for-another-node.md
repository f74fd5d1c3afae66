# L36: after a restore, a machine passed for the node that got its id

**Found by** a tester's reading of the fixes to consensus and membership (a model).

**How it showed.** A restore gave up the change that added one node, and a later change gave its id to another name. The first
node was then started at the second's address, having lost its log. It became ready, and voted as the second. No job was lost in
that run, since it recovered as any empty disk does.

**Cause.** A greeting was checked for its id alone. An id is used only once in a history, but a restore begins another.

**Fix.** The id must belong to the greeting's name. The machine is refused, and told that its history differs.

**Test.** `test_a_machine_does_not_pass_for_the_node_that_got_its_id_after_a_restore` in
`tests/consensus/test_restored_clusters.py` failed 3 of 3 times without the fix.

**Cost.** None.
