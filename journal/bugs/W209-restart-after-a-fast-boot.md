# W209: a restart after a boot with a fast clock shortened sessions

**Found by** an independent tester (a model).

**How it showed.** A machine booted with its clock 120 s fast, and its node was restarted before it had heard a peer. Once it led, a call got 461 s where 581 s were left.

**Cause.** The node saved its doubt about the log's clock, but not what it needed to find a witness.

**Fix.** The second fix of [W205](W205-one-boot-with-a-fast-clock.md), which needs nothing from before the boot.

**Test.** `tests/gateway/test_session_after_a_lonely_boot.py`.
