# C8: two nodes never repaired a catalog

**Found by** the first independent review of storage (a model).

**How it showed.** One answered 503 for ended jobs, and both refused all new ones.

**Cause.** A node gave up its archive only if the others were a majority.

**Fix.** It does so if they are enough to recover from. Its log and the old archive stay meanwhile.

**Test.** `test_one_of_two_nodes_copies_a_damaged_catalog_from_the_other` in `tests/contract/disk/test_damaged_jobs.py`.

**Cost.** Two nodes accept nothing for the moment in which one reopens its folder.
