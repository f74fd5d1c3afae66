# C28: a starved leader keeps the lead if a peer was starved lately (open)

**Found by** the tester who checked the promises on the fixed code (a model).

**How it showed.** One follower of three was starved for 5 s. When the leader was starved 10 s later it never handed over,
and 32 and 33 of 300 jobs were accepted. No job was lost. 0.4.0 never hands over for CPU.

**Cause.** The fix of C5 needs more than half the peers to be well, which of three nodes is both, and a spell is
remembered for about three minutes.

**Fix.** None was tried, for lack of time. One to try: hand over if half the peers are well, and only to one of those.

**Test.** `test_a_starved_leader_hands_over_though_one_peer_was_starved_a_while_ago` in
`tests/consensus/test_who_leads.py` is expected to fail.
