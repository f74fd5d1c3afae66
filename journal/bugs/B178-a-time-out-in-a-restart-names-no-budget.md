# B178: a job that times out during a restart named no budget

**Found by** the independent tester of budgets and sessions (a model), in the fix of [B161](B161-time-out-in-a-fail-over-names-no-cause.md). 0.6.0 has it too.

**How it showed.** Jobs waited for money while every node restarted. Of 60 time-outs, 23 to 33 named no budget. With no restart, all did.

**Cause.** The new leader fails overdue jobs in its first sweep. Its process has yet to hear the balances, so it cannot price them.

**Fix.** With no balances, the error says that the job's next step needed a paid model, and that the node had yet to hear what was left of the budget. That takes only the settings. It does not claim that the budget was spent.

**Not chosen.** The leader could put off those time-outs until the balances come. But the jobs must then be kept from executors, or one could spend money after its time-out, and finding out which jobs need money is the work that [C195](C195-pricing-time-outs-stalled-a-leader.md) had to limit. We would not delay a time-out for the sake of its wording, and did not try it.

**Test.** `test_a_time_out_during_a_restart_names_the_budget`, which was an expected failure.
