# C187: in an overload, a session's overlapping first calls can get 503

**Closed in 0.8.0,** where [a session follows from one log](../sessions-from-one-log.md). The rest of this page is about the mechanism that was removed, and so were the tests that it names.

**Found by** a developer (a model), in `overloaded-sessions` with seed 880203, on very crowded cores. It was first filed as a false alarm, under [T21](T21-a-stale-request-seemed-a-move.md).

**How it shows.** A connected majority answered 13 calls with 503 `unavailable`, since their session's deadline was undecided. An earlier run of that seed had none.

**Cause.** A call waits while another that offers a different deadline is undecided, so such calls are decided one after another. Each refusal took 1.5 to 4 s, and a call waits only 6 s in all.

**An attempt, undone.** The home waited only 3 s, and then said `busy`. That passed the test, and broke two sound cases, which now have tests too.
A call behind a first one that took 5 s to be accepted was refused. And a repeat got `busy`, which says that no job has its key.

**Why it is open.** A call's deadline depends on the verdicts before it, so it must either wait for them or be refused unjudged. Even the second in line runs out of time once a refusal takes over 3 s.
A whole fix would have admission judge a call before it joins, though only the join says whether its session has begun. The call did nothing and may be repeated, and calls that all offer the same deadline do not wait for each other.

**Test.** `test_each_overlapping_first_call_gets_its_own_verdict_in_an_overload` is an expected failure, on a virtual clock.
