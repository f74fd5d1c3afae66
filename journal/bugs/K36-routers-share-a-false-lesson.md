# K36: routers that share a false lesson pass its limit (open)

**Found by** the reviewer of [J73's repair](../drifting-words.md#the-choice) (a model).

**How it shows.** Twelve regressions get the same false lesson from every job, and share their evidence after every 20. After 2,000 jobs each, a topic's margin is 14.5. One alone stops at 1.0. This was not run on real nodes.

**Cause.** By reading: `Regression._credit` applies `MOST_TAUGHT` to a router's own lessons. `absorb` adds the others' with no such limit, and each of them had the same room left.

**Why it is open.** No fix was tried.

**Test.** `test_routers_that_share_a_false_lesson_keep_to_the_limit_of_one_router` is an expected failure with twelve, and passes with one.
Our first version passed with twelve too, because a regression shares nothing until it has observed a step.
