# J158, J160: one request in another process blocked all of a shared server's slots

**Found by** an independent tester (a model). The fix of B112 had caused it.

**How it showed.** One server had 3 slots for 4 partitions. After a runner joined or a node returned during a step of 100 s, every job of the other partitions timed out. They did so too (J160) while a runner was cut off from one node, whose partition had steady work.

**Cause.** The old process reports its requests to every leader, and each marked its partition's one slot as occupied, so one request counted four times. With a cut link the leaders choose different processes, and each new request was reported in its turn.

**Fix.** A `Hold` carries the count, and the new process's `SharedSlots` takes it off the server's slots once. A partition's slot is occupied only if none is left, or until the old executor has confirmed its count. An executor no longer reports other partitions' requests that began over 3 s after it lost its slots. The field is last in its message and has a default, so 0.6.0 ignores it.

**Also.** `test_the_slots_of_running_steps_are_not_used_twice` (B113) failed before and after that fix, with 3 requests on 2 slots. `SharedSlots` did not know of a request that began before a `repartition` made its slot a shared one. It now notes every request.

**Limit.** While leaders disagree because of a cut link, a server may get more requests than its slots (4 on 3 were seen), as in 0.6.0.

**Test.** `tests/executor/test_scarce_slots_after_a_move.py`.
