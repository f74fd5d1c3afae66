# C29: under load, a starved leader handed over late

**Found by** the tester who checked the promises on the fixed code (a model) and the independent tester of the
fix of C28 (a model).

**How it showed.** With both peers well, the leader took 20 to 30 s to hand over. Most jobs were refused meanwhile, and none was
lost. 0.4.0 never hands over for CPU.

**Cause.** Every wait was in effect counted in ticks, and under load a starved process ticks about once a second. It needed seven to
call itself starved, as each counted for 0.5 s at most. Two waits of `hand_over_s` then took five each, on the clock that stops in stalls.

**Fix.** A long gap that follows another counts for up to 1.5 s. A starved leader does not wait for its peers to report the same trouble,
since its average has given them seconds to. The wait for its last commits is on the real clock. If its answers are late too, its
followers replace it (C27).

**Test.** `test_a_starved_leader_under_load_gives_way_within_ten_seconds` in `tests/contract/consensus/test_slow_machines.py`. Without this fix the
lead moved after 11.3 to 12.5 s, and once after 23 s with twice the callers. With it, it moved after 5.0 to 6.6 s in four runs.

**Cost.** None measured.

**What went wrong on the way.** The first form of that test sent short jobs to a follower only, so the leader's ticks stayed short and it
passed. The fix of C27 alone did not help: the leader echoes the newest heartbeat as soon as it wakes, so half its round trips took 0.3 s.
