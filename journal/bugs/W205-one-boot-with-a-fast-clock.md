# W205: one machine's boot with a fast wall clock shortened sessions

**Found by** an independent tester (a model).

**How it showed.** One of three machines booted with its clock 120 s fast, and later led. A call got 466 s where 586 s were left.

**Cause.** The node judged whether the log's clock had stood still by the same wrong wall clock.

**First fix.** A peer whose incarnation was the one that this node saved before its boot had run all through, and could vouch for the log's clock. That failed if every peer's process was restarted meanwhile, although their machines had kept the clock.

**Fix.** Each node keeps the term since which the log's clock has lost no time (`consensus/clock_continuity.py`). It lasts as long as the machine's boot, and heartbeats carry it. A node takes an earlier one from any peer whose clock is not ahead of its own, and gives up its own if a leader sets its clock back.
A session is aged by wall clocks only if it was saved before that term. This replaced the search for a witness, and the records that marked sessions after an outage. A leader on a refilled disk now knows of an outage too.

Our first idea was to keep a time on the log's clock, and not a term. But a machine that boots long before the others would date its boot before the outage.

**Limits.** If no machine that stayed on has been heard from, directly or through another, the nodes have just the disks and messages that they would have after an outage of them all. No system could then tell, and the wall clock counts.

**Cost.** Up to 9 bytes in each heartbeat, and 11 in each record of the write-ahead log.

**Tests.** `tests/gateway/test_session_after_one_boot.py` and `tests/consensus/test_clock_continuity.py`.
