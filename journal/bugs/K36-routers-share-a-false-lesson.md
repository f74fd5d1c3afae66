# K36: routers that share a false lesson pass its limit

**Found by** the reviewer of [J73's repair](../drifting-words.md#the-choice) (a model).

**How it shows.** Twelve regressions get the same false lesson from every job, and share their evidence after every 20. After 2,000 jobs each, a topic's margin is 14.5. One alone stops at 1.0. This was not run on real nodes.

**Cause.** By reading: `Regression._credit` applies `MOST_TAUGHT` to a router's own lessons. `absorb` adds the others' with no such limit, and each of them had the same room left.

**Fix.** The margin leapt from 1.0 to 14.6 in one round of sharing, and nothing brought it back. Now a job whose words sum to more than 1.4 scales them back as it ends. So the margin can still leap, but only until the next such job.

**What failed.** Teaching the excess back as a lesson. That is shared too, so twelve routers overshot to -40.

**Cost.** In the routing benchmark's row `scored`, misses were 1.000 times 0.6.0's in four small tuning worlds, and 1.002 ± 0.002 in two medium ones. The full size, the other rows and J73's long runs were not run.

**Test.** `test_routers_that_share_a_false_lesson_keep_to_the_limit_of_one_router` failed with twelve before the fix.
Our first version passed with twelve too, because a regression shares nothing until it has observed a step.
