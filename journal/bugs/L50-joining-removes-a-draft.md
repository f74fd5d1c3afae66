# L50: a node that joined afresh removed what a repartition had left

**Found by** the developer who fixed L34 (a model), by reading, and left as a lead.

**How it showed.** In a test of the step that settles a node in, a `split-4` folder was removed with all in it. If a repartition is cut short in its last
renames, that is the node's only copy of some partitions. It takes a lost `identity` too, and jobs are lost only if no peer has them, as after a wrong vouch.

**Cause.** A draft was taken for a spare copy, though only the identity can say so.

**Fix.** Its partitions are set aside like the node's other folders, and so are removed later by the same rules.

**Test.** `test_a_node_that_joins_afresh_keeps_what_a_cut_repartition_left` in `tests/membership/test_folders_that_change.py`, which failed without the fix.

**Cost.** The draft's room is freed later.
