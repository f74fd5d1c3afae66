# L17: every start deleted a user's `split-*` files

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** `split-train.jsonl` in `--data` was gone after a start.

**Cause.** Clearing the drafts of `repartition` removed whatever matched `split-*`.

**Fix.** A draft is a folder named `split-N` that holds only workers' folders. A node whose identity cannot be
read leaves even those alone.

**Test.** `test_a_new_mount_counts_as_empty_and_a_start_deletes_nothing_of_others` in
`tests/contract/membership/test_second_clusters.py`.

**Cost.** None.
