# C8: one damaged job blocked a lone node's feed, its own deletion and growth

**Found by** the first independent reviews of storage and of consensus (models).

**How it showed.** The feed and DELETE answered 503 for good, and `reconfigure` waited for ever.

**Cause.** Every path needed the row's text.

**Fix.** The catalog stands in for a row that no node can read. Such a job answers 503 with its id, as does the feed
there, and it can be deleted. It goes to a new node as a marker once every voter has said that it has no copy, and after
EIO only once that has lasted 10 s. Reading a marker asks the peers again.

**Test.** The first two tests in `tests/contract/disk/test_damaged_jobs.py`.

**Cost.** Growing past unreadable jobs takes 10 s for each. Reports leave a marker out.

**Options.** The feed could have skipped the job, or shown it as failed. The first is silent, and the second is a wrong
answer.

**Beside it.** A lone node with a bad page in an index of its catalog refused every new job, with no remedy. `--vouch`
now rebuilds the catalog from the rows (`test_a_vouch_rebuilds_a_lone_nodes_catalog_in_which_an_index_is_damaged`).
