# L10: what a node serves while ended jobs are missing

**Found by** a model that read the project's own journal, docs and tests.

**How it showed.** Once a gap could last, each request that might touch it waited 4 s for a peer. Archived
jobs that were newer than the gap got 503 too, and so did every keyless submit.

**Cause.** A job's verdict was looked for in the gap, though it comes after its job. And since L12 every
submit looks in the archive.

**Fix.** With no peer that has the rows, the 503 comes at once, with the remedy. A verdict is looked for only
past its job's index. For a keyless submit the gap counts as one deletion: its name is learned only while no
try is in doubt, so a try that gives it can have no job in the gap.

**Test.** `test_only_what_may_be_among_the_missing_jobs_is_refused` in
`tests/consensus/test_restored_clusters.py`.

**Cost.** A second round trip for each keyless submit while the gap lasts. Keyed submits get 503, and so do
chats, the Python client and submits through nginx, which all have keys.

**Tried.** A committed index in each try does not work, since a runner has none when it draws the key hash. My
first test used a lone node, which gives up its gap when it is vouched for.
