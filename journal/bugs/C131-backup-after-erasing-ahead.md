# C131: `backup` refused a sound archive after a deletion on a full disk

**Found by** the tester of the fixes to storage after 0.6.0 (a model). Never released.

**How it showed.** It said that a file had a blank in place of a row.

**Cause.** The first fix of L67 took a blank for damage unless its deletion was stored, and the fix of S91 erases before it stores.

**Fix.** A deletion marks its blank.

**Test.** `test_a_row_that_was_erased_ahead_of_its_deletion_does_not_stop_a_backup` in `tests/disk/test_replacing_before_discarding.py`.
