# J145: after a runner joined, the old executor's graphs took other jobs' slots

**Found by** an independent tester (a model). The fix of J82 had caused it.

**How it showed.** Beside two jobs of 250 items on 16 slots, 61 of another tenant's 80 jobs got `busy`. Beside two background graphs, 34 of 72 did.

**Cause.** The old executor kept slots in proportion to its waiting items, so the runner got about one. It refused jobs by that one slot, so its count never grew. Tenants' shares and priorities exist only within a router.

**Fix.** The holders get twice what their normal steps fill of any model, up to half of the slots. If they need more and both do not fit, or if one refuses a job, the old executor loses all its slots. Its graphs then move when their requests have ended, and one router weighs them against the new jobs. A job with an affinity no longer goes to an executor that is leaving. All 80 and all 72 jobs are now on time.

**Options that were not built.** An executor that goes on taking new jobs might never be rid of graphs. A lasting split in halves ignores tenants' weights. Undoing J82's fix would stall graphs beside an idle pool too.

**Limit.** A graph that must move begins no item until its longest running step ends, as in 0.6.0. A job that needs many slots at once may be refused once, while the runner has few.

**Tests.** `tests/executor/test_leaving_executor_keeps_the_slots.py` and `tests/executor/test_moving_jobs.py`.
