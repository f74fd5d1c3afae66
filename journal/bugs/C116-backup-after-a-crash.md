# C116: `backup` called a sound folder past repair

**Found by** the independent tester of power losses (a model).

**How it showed.** It exited 1 after a crash in a segment's first batch.

**Cause.** Half a batch with an empty journal is a stray, and its rows counted as lost.

**Fix.** A segment whose journal was empty has confirmed nothing. Our first try looked at the copy's journal, from which a damaged last entry is cut, and so passed real damage. An existing test caught that.

**Test.** `tests/contract/disk/test_backup_after_crash.py`.
