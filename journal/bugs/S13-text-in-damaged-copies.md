# S13: deleted text stayed in a lone node's damaged copies

**Found by** the first independent review of durability (a model).

**How it showed.** Only read.

**Cause.** A lone or vouched node never removed them.

**Fix.** It removes them after `retention_s`, or when a job from before the damage is deleted. Before that, a lone node
has copied out all that it can read.

**Test.** `test_a_deletion_takes_the_text_out_of_a_lone_nodes_damaged_archive_too` in `tests/contract/disk/test_damaged_jobs.py`.

**Cost.** An operator who wants them must copy them away.
