# B60: a list by a rare workflow passes over every kept job

**Found by** an independent tester of stored state (a model), by reading.

**How it showed.** In one process, on shared cores, passing over 32,768 jobs took 0.05 s alone and 0.17 to 0.68 s beside a loop
that never rests. A list gets 503 after 6 s, which at those rates is 300,000 to 4 million jobs of one partition. The reply says
to narrow the list by time.

**Cause.** Workflows have no index. Since L14 each page that is read also takes the GIL, which makes a busy worker's scan about ten
times slower.

**Fix.** Each [segment](../segments.md) indexes workflows, and the directory leads only to the segments that have the workflow.

**What failed.** Without the checksum, and with the GIL kept for the read, the scan beside the loop still took 0.2 to 0.3 s. The call
from SQLite into Python is what waits.

**Options before segments.** These were only reasoned. Each is a new mechanism whose mistakes would leave jobs out of a list without a sign, where
today the caller gets a 503 that says what to do.

- An index on the workflow would remove the scan. It changes the disk format, and to build it a start must sort every
  kept job in memory, on a disk that may be full or damaged.
- Entries in the table of tags need no new table. But every kept job needs one first, which takes a second upgrade with its own mark
  of progress, and each new job of a workflow would write two more pages.
- The sums for reports know the workflows of each tick, but leave out unreported and lost jobs, so skipping by them is not exact.
- A set in memory of the 8 s periods that hold each workflow needs a scan of the catalog at each start. At 5,000 jobs a second,
  100 matches in different periods would still pass over 4 million jobs.

**Test.** `test_a_list_of_rare_jobs_reads_only_the_segments_that_have_them` in `tests/storage/test_sums_and_tags.py`.

**Cost.** One more index entry for a job that has a workflow.
