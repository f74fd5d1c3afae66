# L1: a backup's archive could be ahead of its log

**Found by** the first independent review of storage (a model).

**How it showed.** After a restore, new jobs reused indexes that counted as archived, and 20 of 20 vanished.

**Cause.** The log was copied first, and the archive went on meanwhile.

**Fix.** Both are copied again if the archive has committed in between, up to five times. That only narrows it: what
makes any such backup safe, old ones too, is that the first leader skips past its archive.

**Test.** `test_a_log_is_copied_again_if_its_archive_has_moved_on` in `tests/storage/test_backup.py`.

**Cost.** A busy node's log may be copied up to five times.

**Options.** Taking the archive first would leave a gap whenever a checkpoint came in between.
