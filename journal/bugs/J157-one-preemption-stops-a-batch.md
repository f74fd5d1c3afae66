# J157: one preemption stopped all background work on an idle paid model

**Found by** an independent tester of recent fixes (a model). The fix for C174 caused it, and no release had it.

**How it showed.** With a budget of 5 and `max_tokens` of 64,000, two normal jobs preempted one request. All six background jobs then timed out with 4.04 unspent, and their error gave no cause.

**Cause.** Once preemption had used its allowance, no background request started until that came back, which took hours.

**Fix.** With the allowance gone, a router runs a lone request (`routing/background/waste.py`).

- It gives way like any other. So it waits for a lull of 10 s, which doubles with each loss, and has an allowance of its own.
- A step that is held back names the budget in `explain` and in its time-out.
- A request that gave way while it still waited for money or a slot cost nothing, and no longer counts.

**What failed.** At first the lone request kept its slot if normal steps had another. With that, the tester's six jobs completed for 0.96, with 1, 2 or 8 slots, and C174's case still spent 7.6 of 50. But it made normal jobs time out, and was removed: see J164.

**Cost.** The batch runs one step at a time on each router, and only after a lull.

**Still open.** Bursts that fall between lulls can use up the second allowance too, however many slots there are, and the batch then waits for up to a day. A request whose slot is needed must be stopped, which costs its worst case, or hold up normal jobs, or not start. Normal jobs and their money come first.

**Test.** `tests/money/test_background_after_preemption.py`. Three cases with repeated bursts are expected failures.
