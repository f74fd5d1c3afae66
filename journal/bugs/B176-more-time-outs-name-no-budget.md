# B176: a batch's and a graph's time-outs named no budget

**Found by** the independent tester of operators' tools (a model), in the fix of [B161](B161-time-out-in-a-fail-over-names-no-cause.md).

**How it showed.** With no fault, 182 of 299 time-outs of a background batch that had run out of money named no budget. With the leader paused, nor did 5 of 24 graphs whose paid step waited beside a free one.

**Cause.** A background job that never started is failed without being unpacked. And the leader priced only a job's first unfinished step.

**Fix.** It prices every step that could start, and up to 500 such background jobs each half second.

**What that left.** The rest of a larger batch with one cut-off named no budget, and since [C195](C195-pricing-time-outs-stalled-a-leader.md) a limit in CPU time covers every job that no executor has tried. Pricing a job takes 23 to 48 µs, about as long again as failing it, and a full partition's time-outs already take 7 of their 10 s (J10).
We did not price one job for all of its tenant and workflow, since a batch of free and paid jobs would then blame the budget falsely.

**Second fix.** A job that there is no time to price is told which of its tenant's paid models have half their budget left or less, as a possible cause. So is a job whose text is shared with others, which used to be told nothing. That text is made once for each tenant and half second, and reads no job. Both limits are now in `BudgetObstacles`, and the leader has none.
Such a job still names no budget if one step's worst case is over half of a budget that is mostly unspent.

**Tests.** `test_any_step_of_a_graph_that_could_start_waits_for_money`, `test_the_time_outs_of_a_batch_that_never_started_name_its_obstacle` and `test_a_process_spends_little_time_at_once_on_pricing_time_outs`.
