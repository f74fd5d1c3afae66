# C174: preempted background steps used up a paid model's budget

**Found by** an independent tester of steps (a model).

**How it showed.** A background batch worth 0.19 ran beside bursts of normal jobs, 7 s apart. In 130 s it had spent 45 of a budget of 50, and normal jobs then timed out.

**Cause.** After each quiet spell the batch took every slot, each burst preempted it all, and a stopped request counts as its worst case. Nothing bounded the repeats.

**Fix.** Preemption has an allowance of 15% of the budget, which comes back over a day (`routing/background/waste.py`). A background request starts only while the open ones' worst case is under half of what is left.
The tester's case now spends 7.6, and all 576 normal jobs complete.

**Other options, not built.** Never preempting on a paid model would let a batch hold up normal jobs. Halving the number of requests after a burst comes too late for a small budget, since the worst case of all slots can be the whole of it.

**Cost.** A batch with no `max_tokens` runs fewer steps at once on a small budget, even if nothing preempts it. At first the batch waited for hours once the allowance was gone: see J157.

**Limit.** The count is each router's own, in proportion to its slots, and a restart forgets it. It goes by the model's budget, and not by a tenant's part of that.

**Test.** `test_background_steps_that_give_way_again_and_again_cost_a_small_part_of_the_budget` in `tests/money/test_spending_choices.py`.
