# S46: a backup in an earlier format kept a deleted job's text

**Found by** the independent tester of 0.5.0's fixes to storage (a model).

**How it showed.** It was only read, and then shown with a deletion that was stored while a backup held up erasing.

**Cause.** The copy's pending erasures were done by opening it, which would have upgraded it, so that was left out.

**Fix.** They are done directly.

**Test.** `test_a_backup_in_an_earlier_format_holds_no_text_that_was_due_to_be_erased` in
`tests/storage/test_backup.py`, which failed before.

**Cost.** None.
