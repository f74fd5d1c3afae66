# W224: a background batch kept the lent strong slot, and normal jobs got wrong answers

**Closed in 0.8.0** by [the one pool](../one-pool.md), in which partitions no longer split the servers. Its test of the wait now passes. The rest of this page describes 0.7.0.

**Found by** an independent tester (a model). The fixes of J83 and J146 caused it.

**How it showed.** With one of the strong model's two one-slot servers dead, and a background batch on it in the other partition, 0 of 40 of the lender's jobs were right. With a paid model as the other choice, all 40 were paid for.

**Cause.** A slot came back only for steps that ran on its model or waited for it. A step that has a choice goes at once to another model, so it was never counted.

**Fix.** A router remembers for 60 s which models its normal steps could choose or be graded by (`Steps.optional`). A lender keeps one slot of each from background steps. In one run each, 40 of 40 were then right, and 3 of 40 were paid for.

**Options that were not built.** Counting such a step only while its router has no slot would lend the slot again as soon as it was back. A memory of a few seconds would not serve jobs that come less often.

**Still open.** A background step that needs another partition's last slot waits, even if the slot is idle, until that partition has had no such step for 60 s. 0.6.0 never lent it one. The first such step after a quiet minute may find the slot lent, and go without. Mending both needs a step that waits for a recalled slot.

**Tests.** `tests/executor/test_last_strong_slot.py`, which has an expected failure for the wait, and `tests/leader/test_lending.py`.
