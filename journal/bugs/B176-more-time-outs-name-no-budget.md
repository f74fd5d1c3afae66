# B176: a batch's and a graph's time-outs named no budget (partly open)

**Found by** the independent tester of operators' tools (a model), in the fix of [B161](B161-time-out-in-a-fail-over-names-no-cause.md).

**How it showed.** With no fault, 182 of 299 time-outs of a background batch that had run out of money named no budget. With the leader paused, nor did 5 of 24 graphs whose paid step waited beside a free one.

**Cause.** A background job that never started is failed without being unpacked. And the leader priced only a job's first unfinished step.

**Fix.** It prices every step that could start, and up to 500 such background jobs each half second.

**Still open.** The rest of a larger batch with one cut-off name no budget. Since [C195](C195-pricing-time-outs-stalled-a-leader.md) a limit in CPU time also covers every job that no executor has tried. Pricing a job takes 23 to 48 µs, about as long again as failing it, and a full partition's time-outs already take 7 of their 10 s (J10).
We did not price one job for all of its tenant and workflow, since a batch of free and paid jobs would then blame the budget falsely.

**Tests.** `test_any_step_of_a_graph_that_could_start_waits_for_money`, and `test_the_time_outs_of_a_batch_that_never_started_name_its_obstacle`, whose larger case is an expected failure.
