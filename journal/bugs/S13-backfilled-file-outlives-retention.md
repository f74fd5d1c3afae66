# S13: expired text stayed in a backfilled file

**Found by** the first independent review of durability (a model).

**How it showed.** On an idle node it stayed for good.

**Cause.** The current file was closed only if it held the last row to expire, and a backfilled one holds older rows.

**Fix.** Any expiry closes a backfilled file.

**Test.** `test_a_backfilled_file_goes_though_the_last_row_to_expire_is_in_another` in `tests/storage/test_erasing.py`.

**Cost.** None measured.
