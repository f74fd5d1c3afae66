# W205: one machine's boot with a fast wall clock shortened sessions

**Found by** an independent tester (a model).

**How it showed.** One of three machines booted with its clock 120 s fast, and later led. A call got 466 s where 586 s were left.

**Cause.** The node judged whether the log's clock had stood still by the same wrong wall clock.

**Open.** No fix has been tried.

**Tests.** `tests/gateway/test_session_after_one_boot.py`.
