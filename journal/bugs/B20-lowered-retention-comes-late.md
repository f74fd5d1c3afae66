# B20: a lowered retention came up to 30 s late

**Found by** the tester of the operator's tools (a model).

**How it showed.** A job was served for 34 s under a retention of 5 s.

**Cause.** The next expiry was timed by the old value.

**Fix.** The leader keeps the time of the last expiry instead.

**Test.** `test_a_lowered_retention_applies_at_once` in `tests/contract/consensus/test_real_restarts.py`.

**Cost.** None.

**The rest of it** was found by the independent tester of the operator's tools and stored state (a model). The time since
the last expiry, up to 30 s, passed for an outage under the shorter period, and held every job back for as long. The
leader now keeps track of how long its commits have been prompt, and counts from there.
`test_a_lowered_retention_holds_jobs_back_only_if_commits_were_late` in `tests/jobs/test_expiry.py` failed before. A new
leader cannot know, so a retention that is lowered by a restart may still come up to 30 s late, once.
