# J164: a background step kept a paid model's last slot, and normal jobs timed out

**Found by** an independent tester of recent fixes (a model). The fix for J157 caused it, and no release had it.

**How it showed.** A paid model had two servers of one slot. After one preemption the lone background request started on one, and the other died or was drained. All three short normal jobs timed out after 25 s, in 4 runs of 4. So did six of six when a provider began to answer 429 above one request.

**Cause.** The lone request was never preempted if the model had more than one slot when it started, whatever became of the others.

**Fix.** The exception is gone. A background step always gives way, as promised. The lone request always waits for a lull, and its losses count toward the second allowance (`routing/background/waste.py`).

**Other option, not built.** Judging the protection again at each preemption would still be an exception to the promise, and a count of slots does not show a provider's limit.

**Cost.** J157 is now open for any number of slots. Its cases of 20 bursts on 2 and on 32 slots became expected failures, with the same workload and limits.

**Test.** `tests/contract/money/test_background_always_gives_way.py`.
