# L39: `--vouch` gave up a lone node's archive if its log was struck too

**Found by** the independent tester of the operator's tools and stored state (a model).

**How it showed.** With a flipped bit in each of `log/manifest` and `archive/progress`, or a passing read error on both,
100 of 100 jobs gave 404.

**Cause.** Only the log said how far to salvage, and an empty one asked for nothing.

**Fix.** The archives that were set aside say so too. If they give read errors and the log is lost, nothing can, so the
start is refused before it gives up the log, unless it has `--abandon-missing-jobs`.

**Test.** `test_a_vouch_keeps_the_ended_jobs_that_its_log_knows_nothing_of` in `tests/disk/test_lone_node_disk.py`, and
`test_a_vouch_is_refused_while_neither_the_log_nor_the_archive_reads` in `tests/contract/disk/test_read_errors.py`. Both failed
before.

**Cost.** The node stays down while that error lasts. The tester's script expects it to be ready, and so still fails for
the read error. A start that salvages replays the log twice.
