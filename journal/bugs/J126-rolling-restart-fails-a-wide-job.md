# J126: a rolling restart of model servers fails a wide job (partly open)

**Found by** an independent tester (a model).

**How it showed.** With 14 s to a first token, the job failed with "4 servers crashed while running it".

**Cause.** Crashes before any text all counted as being at the same point. The fix of S105 made that worse: it added up different items' crashes, and took the newest request on each server for the job's.

**Fix.** The job's oldest request on a server stands for it. With no text, the job's crashes must be of like ages.

**Tests.** `tests/routing/test_sound_jobs_are_not_blamed.py`, and `test_restarts_under_different_items_do_not_add_up` in `tests/routing/attempts/test_sound_steps_find_servers.py`.

**Still open.** One item that itself meets four restarts before its first token still fails the job, as `test_a_wide_job_with_no_text_yet_outlives_a_rolling_restart` shows. We ran that test's 16 cases with six seeds each:

| rule | jobs failed, of 96 |
| --- | --- |
| Before the fix of S105 | 29 |
| With it | 50 |
| **With this fix** | 27 |
| Also, a crash beside a much older item does not count as alone | 16 |
| Also, a single step with no text needs like ages | 8 |

We took neither of the last two. By our reading, a harmful item among sound ones, or a prompt that waits a varying time before it crashes its server, could then go on crashing servers.
