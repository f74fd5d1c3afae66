# L34: `repartition` removed files that had been set aside as damaged

**Found by** the tester of the fixes to storage (a model), by reading.

**How it showed.** It refused only a `log.unread`, and an archive's copy while jobs were missing. It removed the copies that a lone
or vouched node keeps for its operator. If its own replay found a flipped bit in the log, it cut the log there, removed the copy of the
records behind it, and exited 0. It also removed any `worker-N` beyond the old number of partitions.

**Cause.** The old folders go whole, and the guard listed only the cases in which the node itself still wanted a file.

**Fix.** It refuses while anything is set aside, before it starts and again after each replay, and names the files. It refuses a folder
that is in a new partition's place.

**Test.** `test_a_split_removes_no_file_that_may_be_the_only_copy` and `test_the_records_behind_damage_that_a_split_finds_in_a_log_are_kept`
in `tests/operations/test_repartition.py`. Both failed without the fix.

**Cost.** The operator of a lone node has to move such files away first.

**Options.** Carrying the files over was rejected. Salvage would copy another partition's jobs from them, and a deletion in a
sibling partition would leave its text there.

**Other places.** `restore` and `backup` write only to an empty folder, and a node that joins afresh sets its old folders aside.
