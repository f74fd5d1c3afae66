# W142: reports differ between nodes

**Found by** the testers of the core and of the bucket (models). See also [C70](C70-erasing-never-frees-a-full-follower.md).

**How it showed.** Ten jobs ended on three real nodes, five were deleted, and one node got a new disk. The nodes then reported 10, 10 and 5 ended jobs. With no deletion, all reported 10.

**Cause.** A node adds a job to its sums when it archives the row, and a deletion leaves the sums alone. Pages carry only kept rows, so a node that copies them never counts a deleted job.
The difference is therefore not bounded by a few jobs. It lasts until those jobs leave the report's period.

**Fix.** A deletion carries the figures of its row, and [pages pass them on](../counting-deleted-jobs.md).

**Tests.** `tests/contract/storage/test_reports_agree.py`, `tests/storage/test_counting_deleted_jobs.py`, and one for stubs in `tests/bucket/test_stubs.py`.
