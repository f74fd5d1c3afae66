# W114: a stale backup was dated as the newest

**Found by** an independent tester of the known issues (a model), on real nodes.

**How it showed.** A dead node's backup lacked five acknowledged jobs, yet `restore` gave it a later date than a whole one. The manual said to restore the newest.

**Cause.** The date was that of the copy.

**Fix.** `backup`, `restore` and `recover` print the time of the last entry. Entries have only the log's own clock, so it is counted on from an acceptance, which has the wall's
too (`disk/dating.py`). That works for backups of earlier releases. And `recover` compares the logs themselves, so nothing rests on the date.

**Test.** `test_a_backup_is_dated_by_its_last_entry` in `tests/contract/recover/test_recovering.py`, which fails on 0.5.0 at the dates.

**Cost.** The log's clock loses the time of an outage, so after one the date is early until the next job is accepted. A backup with no job has none.

**Option**, only reasoned. The time of the newest segment's file is wrong: a recovering node writes without any new entry, and `cp` changes it.
