# L79: one bad bit in an index lost its intact parts

**Found by** reading the project's own caveats, and then shown by an independent tester (a model).

**How it showed.** Only `--give-up` went on, and it removed a sound part with ten jobs.

**Cause.** Only the index said where the rows of a part end.

**Fix.** `storage/bucket/scanning.py` decrypts the start of a row, takes its length from its MessagePack, and then checks its tag. After damage it tries each offset. Lengths in the parts, or a second index, would not have helped the uploads of 0.6.0.

The log's record shows whether all of an upload's first parts are there. Nothing shows that of a remade one, so it takes `--give-up`, which keeps every row that is found.
Rows that damage has zeroed right after an erased one pass for erased. If no node has them, they are dropped with no `--give-up`, though their bytes were gone already.

**Tests.** `tests/bucket/test_lost_index_loses_parts.py`, `tests/bucket/test_only_copy.py`.
