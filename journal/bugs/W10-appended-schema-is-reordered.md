# W10: an appended schema had its keys sorted

**Found by** the first independent review of the API (a model).

**How it showed.** The server got the properties in another order, so a model would answer before it reasoned.

**Cause.** Appends were stored sorted, so that a repeat had equal bytes.

**Fix.** They are stored as they came, and sorted only to compare two that differ.

**Test.** `test_an_appended_schema_keeps_its_order_and_a_repeat_need_not` in `tests/jobs/test_sizes.py`.

**Cost.** None measured.
