# J157: one preemption stopped all background work on an idle paid model

**Found by** an independent tester of recent fixes (a model). The fix for C174 caused it, and no release had it.

**How it showed.** With a budget of 5 and `max_tokens` of 64,000, two normal jobs preempted one request. All six background jobs then timed out with 4.04 unspent, and their error gave no cause.

**Cause.** Once preemption had used its allowance, no background request started until that came back, which took hours.

**Fix.** With the allowance gone, a router runs a lone request (`routing/background/waste.py`).

- If normal steps have another slot, the router does not preempt it, so nothing more is lost.
- On an only slot it must give way. It waits for a lull of 10 s, which doubles with each loss, and has an allowance of its own.
- A step that is held back names the budget in `explain` and in its time-out.
- A request that gave way while it still waited for money or a slot cost nothing, and no longer counts.

The tester's six jobs complete for 0.96, with 1, 2 or 8 slots. C174's case still spends 7.6 of 50.

**Cost.** A normal step can find one of a router's slots taken until that request ends. The batch runs one step at a time on each router: 9 steps in 30 idle seconds, where there were none.

**Still open.** A router may hold one slot of the model, or share its slots with others because the model has fewer than there are partitions. Bursts that fall between lulls can then use up the second allowance too, and the batch waits for up to a day. A request on an only slot must be stopped, which costs its worst case, or hold up normal jobs, or not start. Normal jobs and their money come first.

**Test.** `tests/money/test_background_after_preemption.py`. Its last test is the expected failure.
