# L19: `backup` passed a lone node that had lost its archive

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** After one refused start it exited 0, "with 0 archived jobs".

**Cause.** That start left a new, empty archive, and the log was never compared with it.

**Fix.** A copy whose log counts on rows that its archive lacks is refused. One of the tester's leads was beside it:
with the catalog and `progress` both gone, a start deleted every file of rows. That is now damage.

**Test.** `test_a_lone_node_that_has_lost_its_archive_gives_no_backup` in `tests/contract/disk/test_damaged_jobs.py`, and
`test_rows_outlast_the_loss_of_their_whole_catalog` in `tests/storage/test_archive_faults.py`.

**Cost.** None measured.
