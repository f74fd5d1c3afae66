# S13: expired text stayed while one key was submitted and deleted

**Found by** the independent tester of stored state (a model).

**How it showed.** After six retentions it was still on 3 of 3 nodes.

**Cause.** A file went once expiry had reached its last row, which had been erased.

**Fix.** A file goes once no kept row lies at or before its last.

**Test.** `test_expired_text_goes_though_the_rows_after_it_were_deleted` in `tests/storage/test_erasing.py`.

**Cost.** None measured.
