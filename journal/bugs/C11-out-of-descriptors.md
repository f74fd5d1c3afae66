# C11: running out of descriptors ended the node

**Found by** the first independent review of durability (a model).

**How it showed.** With a limit of 1,024, ordinary chats killed a lone node.

**Cause.** The disk monitor lists its folder once a second, and the error ended the partition.

**Fix.** The monitor skips such a round, a reload that meets the error is refused, and the collector reads the
process's size through a descriptor that it keeps.

**Test.** `test_a_node_outlives_a_spell_with_no_descriptor_to_spare` in `tests/contract/runtime/test_descriptors.py`.

**Cost.** None.
