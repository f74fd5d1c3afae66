# W205: one machine's boot with a fast wall clock shortened sessions

**Found by** an independent tester (a model).

**How it showed.** One of three machines booted with its clock 120 s fast, and later led. A call got 466 s where 586 s were left.

**Cause.** The node judged whether the log's clock had stood still by the same wrong wall clock.

**Fix.** A peer whose incarnation is the one that this node saved before its boot has run all through. If the log's clock is not behind that peer's, it did not stop, and no wall clock is used. We did not drop the doubt on merely following a leader, since that leader may have booted too.

**Limits.** If every peer's process was restarted while this machine was off, there is no such peer, and the wall clock still counts.

**Tests.** `tests/gateway/test_session_after_one_boot.py`.
