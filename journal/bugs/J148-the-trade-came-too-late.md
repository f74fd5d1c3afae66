# J148: a step spent its tries before it was dealt another server

**Found by** an independent tester (a model).

**How it showed.** With three runners and outputs that missed the format after 1 s, 5 of 8 jobs failed with servers untried.

**Cause.** The back-off counts from the first failure, so after slow attempts it was shorter than the trade of J79. Each repeat on a tried server used up the try of another.

**Fix.** A step that every server held here has turned down waits a second, if other routers hold more.

**What failed.** The first version missed the retry with a lower `max_tokens`, which has no back-off. One job of 8 still went `[3, 4, 4, 4, 4, 1, 2, 0]`.

**Cost and limit.** A step that all servers turn down fails up to a second later for each try. A trade that takes over a second still costs a try. None is asked for after a context overflow.

**Tests.** `tests/executor/test_trade_comes_too_late.py` and `tests/executor/test_moving_jobs.py`.
