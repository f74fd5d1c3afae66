# C17: using a key again after deleting its job stalled the archive

**Found by** the independent tester of stored state (a model).

**How it showed.** Every tenant's deletions came 221 s late, and once SIGTERM did not end the node.

**Cause.** The key index kept an entry for every erased row, each deletion walked them all, and a commit had no bound.

**Fix.** A deletion removes those entries, in the table and in memory. Only a key's last deletion in a commit is joined.
A commit takes at most 32,768 rows or 32 MiB. Verdicts no longer count as deletions there.

**Test.** The first two tests in `tests/storage/test_erasing.py`.

**Cost.** None measured.
