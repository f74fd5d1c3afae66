# W225: a partition that had lost its strong server never got a turn at the other

**Found by** an independent tester (a model). The fix of J146 caused it.

**How it showed.** With steps that name no model, that partition had 0 of 61 answers right, beside a slot that was mostly idle. In all, 68 of 120 were wrong, against 45 on 0.6.0.

**Cause.** That of W224.

**Fix.** A partition that has a normal job is in line for each model of `Steps.optional`. In one run, 40 of 120 were then wrong, and the partitions had 50 of 67 and 30 of 53 right.

**Limit.** As on 0.6.0, a step does not wait for its partition's turn if it has another model. A chain that alternates between named models still asks anew for each step, which the tester timed at 10.0 and 12.6 s, against 7.3 s on 0.6.0.

**Tests.** `tests/executor/test_last_strong_slot.py` and `tests/leader/test_lending.py`.
