# S5: skipped steps multiplied a job

**Found by** the first independent reviews of the API, execution and storage (models).

**How it showed.** Requests of 8 MB made a job of 2 GB, and one read froze a node for 23 s.

**Cause.** Each skipped step stored a copy of an output, a client's `output` had no limit, and nothing counted outputs.

**Fix.** A skipped step stores no text. A client's `output` is limited to 1 MiB, and a job's outputs to 40 MiB as they
are shown. Outputs count toward the tenant's share. `skip_if.field` parses only that member.

**Test.** `tests/jobs/test_sizes.py`, and `test_jobs_of_format_2_that_pass_todays_limits_still_open` in
`tests/storage/test_upgraded_jobs.py`.

**Cost.** Two new limits. `skip_if.field` no longer takes text with `NaN` for JSON.
