# C13: a bare odd majority waited for an operator

**Found by** the first independent review of consensus (a model).

**How it showed.** One node of three was stopped for maintenance, a second crashed and came back, and nothing was
served.

**Cause.** The second needs reports from both others.

**Fix.** Heartbeats carry the stops that a node has witnessed. A stopped node counts as a reporter, with its last
position and term, if the reporters saw it stop and have heard of no start since.

**Test.** `test_two_of_three_serve_again_after_a_crash_while_the_third_is_stopped` in
`tests/contract/consensus/test_real_restarts.py`; `test_planned_restarts.py`. The models fail if its position is ignored, if it
has started since, or if one witness speaks for all.

**Cost.** Heartbeats are longer while a node is stopped.

**What remains.** It still waits after two crashes, and after a planned stop of all, and both have tests that are
expected to fail. In the first, b and c commit without a, c dies, and b's disk is put back: a and b see a plain crash.
In the second, b and c start and commit, and b's disk is put back: a and b see an untouched stop. `BARE_MAJORITY` and
`STOP_OF_ALL` in `spec/restarts.pml` each lose the entry.

## A mark in the machine's memory

If only the process died, a mark of its last write in shared memory could show that the disk is current. We tried that in `spec/memory_mark.pml`.

| rule | outcome |
| --- | --- |
| The disk matches the mark, and the node never moves | Holds, in 205 states. But nothing keeps a node on one machine. |
| The same on two machines (`MARK_ALONE`) | Loses the entry. |
| The peer's last known start of the node must also be the one on the disk | Holds, in 5,819 states, if nobody ever vouches. |
| The same with a true vouch (`VOUCH`) | Loses the entry. |

In the last, a is cut off and b crashes. b's disk is copied to another machine and truly vouched for, and b commits there with c. Then c dies, and b starts on its first machine, whose disk and mark still agree.
That is one old disk, which is within the fault model, and today it loses nothing. Neither a nor that machine has seen anything of the second run, so no evidence on them can tell this from two plain crashes.
The rule would be safe only if a vouch also promised that no earlier copy ever starts again. That narrows the fault model, so the wait stays.
