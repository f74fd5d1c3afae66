# C60: a keyless job was refused just after a vouch

**Found by** the project's own test, in a full run.

**How it showed.** Two nodes were vouched for without their ended jobs. Both were ready, but in about 1 run of
25 the first job got 503 `unavailable`.

**Cause.** A leader skips its gap for a keyless job only if no peer could fill any of it. But a search needs a peer that
has all of it. So while a peer had a part, or seemed about to archive some, the leader waited for a search that nobody
could make. Filling that part also moves the gap's end, which the job's second and last try had named.

**Fix.** The gap is skipped whenever no peer in reach has all of it, also if the last such peer goes during the search.
The job has up to five tries. None follows a try that is in doubt.

**Test.** The two tests of a keyless job in `tests/gateway/test_ended_jobs.py`, which failed without the fix, and
`test_a_keyless_job_is_accepted_as_soon_as_the_vouched_nodes_are_ready` in `tests/consensus/test_restored_clusters.py`.

**What failed.** Only looking again after a failed search still failed in 1 of 36 runs. My first fix also looked again
on a leader that had been cut off during its search, which the simulator caught. I first blamed a whole peer that had yet to archive
those rows. That was wrong, but the leader now waits for such a peer, as it did before.

**Cost.** While no peer has the whole gap, a keyless job with a try in doubt gets 504 at once, without waiting for one.
