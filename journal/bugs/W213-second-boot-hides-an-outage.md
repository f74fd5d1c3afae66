# W213: sessions left out an outage if a machine booted twice

**Found by** an independent tester (a model).

**How it showed.** All machines were off for 20 s, and one lost power again before the last was up. Sessions got 22 s too much.

**Cause.** The second boot's record replaced the first's, and spanned only a second.

**Fix.** The second fix of [W205](W205-one-boot-with-a-fast-clock.md). A node now looks for proof that the clock ran, and not for proof that it stopped.

**Test.** `tests/gateway/test_session_after_a_second_boot.py`.
