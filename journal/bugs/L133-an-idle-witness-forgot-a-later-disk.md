# L133: an idle node forgot in a crash that it had seen a peer's later disk

**Found by** a developer (a model), from one failure of [L126](L126-a-disk-known-to-be-old-was-still-trusted.md)'s test on crowded cores. Both partitions had trusted the old disk, so the one that should have noticed it had not.

**How it showed.** Of three nodes, one had an old disk and one an unmounted disk. The third had seen the old disk after a later write, 2 s before it crashed. The cluster went on, and denied acknowledged jobs in 4 runs of 4. The fault is [outside the model](L11-losses-with-no-fix.md), but the guarantees say that such a witness prevents the loss.

**Cause.** A node saved its peers' serials only as part of its own next write. A follower hears of another follower's write up to 0.1 s after its own, so the last writes before a lull were never saved. The Spin model takes what a node has seen to be on its disk.

**Fix.** A node that has been idle for 0.25 s, and four times as long as its last write took, makes one write for serials that it has not saved. That write keeps the node's own serial, or the peers would answer it with theirs for ever. The record is the same as any other, so it needs no `finalize`.

**What failed.** At first the wait was always the same. A follower with no room for entries then wrote several times a second beside busy peers, and used up 300 to 550 KB of its last 600 in 35 s. Another developer found that, and made the wait double with each write of nothing but serials.

**Cost.** One more small synced write on each node after a lull. Under load there is none. A request or a fail-over that meets that write waits for it. The independent tester of this fix (a model) timed that on slow disks: with syncs of 2 s a submit took 3.9 s, not 2.1 s, and with syncs of 3 s a submit in a fail-over got 504.
Staggering the nodes' writes would spare the plain request, but a fail-over needs both survivors, and would meet a write twice as often. Leaving the write out on slow disks would bring the loss back.

**Limit.** A witness that crashes within that wait still forgets. It cannot save a serial at the moment that it hears of it, so some such gap must remain. `test_so_does_one_that_crashes_as_soon_as_it_has_seen_the_write` is the expected failure.

**Tests.** In `tests/consensus`: `test_idle_witness.py`, and the test of an idle witness in `test_known_old_disks_are_not_trusted.py`.
