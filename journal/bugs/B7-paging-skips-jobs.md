# B7: paging after typing a filter skipped jobs

**Found by** a model that tested the dashboard in a browser.

**How it showed.** The old filter's cursor was applied.

**Cause.** The click on "Older" both ended the typing and paged.

**Fix.** A cursor is used only with the query that it came from.

**Test.** `test_paging_just_after_typing_a_filter_skips_no_job` in `tests/api/test_dashboard_for_support.py`.

**Cost.** None.
