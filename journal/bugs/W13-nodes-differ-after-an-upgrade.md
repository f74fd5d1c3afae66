# W13: after an upgrade from 0.3.0, nodes listed and counted different jobs

**Found by** the first independent review of storage (a model).

**How it showed.** Three nodes counted 98, 100 and 244 jobs for good, and lists by workflow left out even unfinished
ones.

**Cause.** Only jobs that a node had yet to archive got their workflow and facts.

**Fix.** Both are worked out from the stored records: in the catalog at the first start, also of a folder that 0.4.0 had
upgraded, and for rows and live jobs as they are read.

**Test.** `test_every_node_lists_and_counts_the_jobs_of_format_1` in `tests/storage/test_upgraded_jobs.py`.

**Cost.** The first start reads every kept job that ended under 0.3.0.
