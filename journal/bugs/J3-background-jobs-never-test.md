# J3: no background job started on a server that normal jobs had failed on

**Found by** the first independent review of routing (a model).

**How it showed.** It stayed idle until a normal job came.

**Cause.** The quota was the number of slots that normal jobs found healthy.

**Fix.** It is at least one, and a background answer clears the mark. Background steps now also obey a
`Retry-After` that normal ones got.

**Test.** `test_background_jobs_test_a_server_that_normal_jobs_have_failed_on` in
`tests/routing/attempts/test_stranded_steps.py`.

**Cost.** None that was seen.
