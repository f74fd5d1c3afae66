# S63: one job with braces in a string got every tenant's jobs refused

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** An open job had 7,000,000 `{` in a stop string. All later jobs got "Too much text is already in
flight", also after a restart. It was a regression of S5's fix.

**Cause.** The memory of parsed values was estimated from brackets and commas, those inside strings too, so the job
was charged 1.4 GB. Only appends were held to the limit for a job.

**Fix.** Strings are left out of the count, and a submit is held to the same limit.

**Test.** `test_parsed_schemas_count_for_what_they_take` in `tests/jobs/test_sizes.py` has new cases, which failed
before the fix.

**Cost.** None.
