# C31: one failed read at a start condemned a sound catalog

**Found by** the independent tester of 0.5.0's fixes to storage (a model).

**How it showed.** A lone node exited, saying that its disk had lost a write. This came with the fix of L14.

**Cause.** The unread pages spoiled the total. The search for evident damage then read them well, and so ruled that out.

**Fix.** A scan that could not read everything is made again, three times in a second, and never gives that verdict.

**Test.** `test_one_failed_read_at_a_start_condemns_no_catalog` in `tests/contract/disk/test_read_errors.py`.

**Cost.** None measured.
