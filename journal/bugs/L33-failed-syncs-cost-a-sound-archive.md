# L33: after failed syncs, `--vouch` gave up a sound archive

**Found by** the second independent tester of 0.5.0's fixes to storage and consensus (a model).

**How it showed.** A lone node was vouched for twice while every sync failed, and once after. 70 of 100 jobs gave 404.

**Cause.** A failed sync counted as damage, so each start set another archive aside, and only the newest, an empty one,
was read back.

**Fix.** An archive whose files all read is not set aside for EIO. Every copy is read back, the largest first.

**Test.** `test_a_failed_sync_at_a_start_is_no_reason_to_set_an_archive_aside` in `tests/contract/disk/test_read_errors.py`, and
`test_a_lone_node_looks_past_newer_copies_that_are_empty_or_half_made` in `tests/disk/test_salvage.py`.

**Cost.** None measured.
