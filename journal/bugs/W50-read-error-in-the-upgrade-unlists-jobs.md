# W50: a read error during the upgrade left jobs out of lists and reports for good

**Found by** the independent tester of 0.5.0's fixes to storage (a model).

**How it showed.** One node of three listed 0 of 30 jobs by workflow. This came with the fix of W13.

**Cause.** The upgrade skipped rows that it could not read.

**Fix.** It notes them in the catalog. The node tries them again each second, and has them mended.

**Test.** `test_jobs_that_the_upgrade_could_not_read_are_listed_once_they_can_be` in
`tests/storage/test_upgraded_jobs.py`.

**Cost.** None.

**What remains.** While such a job cannot be read, that node's lists by workflow and its reports lack it.
