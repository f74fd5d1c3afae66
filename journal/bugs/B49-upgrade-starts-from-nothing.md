# B49: an upgrade that was cut short began again from nothing

**Found by** the independent tester of 0.5.0's fixes to storage (a model).

**How it showed.** It was only read. A day of jobs from 0.3.0 takes over an hour, so a supervisor with less patience
would have restarted the node for ever.

**Cause.** It was one transaction, whose SQLite log also grew to about the size of the catalog.

**Fix.** It commits and logs its place every 16,384 rows. A stopping node still ends at its time limit and not sooner,
but keeps what it has done.

**Test.** `test_an_upgrade_that_is_cut_short_again_and_again_ends_the_same` in `tests/storage/test_disk_format.py`,
which failed before.

**Cost.** A commit for every two seconds of that work.
