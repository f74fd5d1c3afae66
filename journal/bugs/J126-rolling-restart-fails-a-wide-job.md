# J126: a rolling restart of model servers fails a wide job

**Found by** an independent tester (a model).

**How it showed.** With 14 s to a first token, the job failed with "4 servers crashed while running it".

**Cause.** Crashes before any text all counted as being at the same point. The fix of S105 made that worse: it added up different items' crashes, and took the newest request on each server for the job's.

**First fix.** The job's oldest request on a server stands for it. With no text, the job's crashes must be of like ages. One item that itself met four restarts still failed the job.

**Second fix.** The rule that condemns a step is as it was. What changed is where a suspect goes. A rolling restart takes each server once, whereas a harmful step crashes any server again.
So after two crashes a step prefers a server that has started once since its first crash. After three it takes no other, if one of its own is back. One that has started twice may be crashing by itself, and is not preferred.

Traces of the remaining failures showed a second cause. A dying server's first broken request freed a slot, and a waiting suspect took it and was charged with the crash. A suspect now waits until that server has shown life.

We ran the 16 cases of `test_a_wide_job_with_no_text_yet_outlives_a_rolling_restart` with several seeds each:

| rule | jobs failed |
| --- | --- |
| Before the fix of S105 | 29 of 96 |
| With it | 50 of 96 |
| The first fix | 27 of 96 |
| Also, a crash beside a much older item does not count as alone (not kept) | 16 of 96 |
| Also, a single step with no text needs like ages (not kept) | 8 of 96 |
| The first fix, and restarted servers first | 6 of 96 |
| Also, no slot on a server that has just lost a request | 1 of 192 |
| **Also, the whole job's crashes count toward the preference** | 0 of 256 |

The two that were not kept would let a harmful item among sound ones, or a prompt that waits a varying time, go on crashing servers.

**Tests.** That one, `tests/routing/test_sound_jobs_are_not_blamed.py`, and `tests/routing/server_health/test_crashes.py`. There a restart follows a step from server to server, and a harmful job still costs four crashes.

**Limit.** If four servers go down under a step at the same point before any is back or replaced, nothing tells it from a harmful one.
