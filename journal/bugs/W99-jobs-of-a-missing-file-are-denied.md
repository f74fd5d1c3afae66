# W99: after a vouch, a lone node denied the jobs of a missing file

**Found by** a tester of stored data (a model), as a lead. A developer (a model) reproduced it on a real node.

**How it showed.** A lone node's `.rows` file was removed, and it was started with `--vouch`. Its acknowledged jobs gave 404. Had the
file been emptied, they would have given 503.

**Cause.** A missing file counted as damage to the whole copy, which names no row, so the search skipped those rows though the catalog
listed them. A copy with no file left was taken for an empty one.

**Fix.** In an archive that was set aside, a missing file damages only its own rows, which are kept as lost. A copy counts if its
catalog lists a job.

**Test.** `test_a_lone_node_denies_no_job_of_a_removed_file_after_a_vouch` in `tests/contract/disk/test_damaged_jobs.py` and
`test_the_jobs_of_a_missing_file_stay_known_as_lost` in `tests/disk/test_lone_node_disk.py`. Both failed without the fix.
`test_a_missing_file_costs_no_row_of_another` had required those rows to vanish. It now requires the same sound rows, and the others as lost.

**Cost.** As with an emptied file, those jobs stop the feed and backups until they are deleted or expire.
