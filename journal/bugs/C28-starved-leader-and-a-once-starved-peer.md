# C28: a starved leader kept the lead if a peer was starved lately

**Found by** the tester who checked the promises on the fixed code (a model).

**How it showed.** One follower of three was starved for 5 s. When the leader was starved 10 s later it never
handed over, and 32 and 33 of 300 jobs were accepted. No job was lost. 0.4.0 never hands over for CPU.

**Cause.** The fix of C5 needed more than half the peers to be well, which of three nodes is both, and a spell
is remembered for about three minutes.

**Fix.** Half the peers will do, and the lead goes only to one of those. Nothing moves if most were starved
lately, so equally slow nodes do not flap.

**Test.** `test_a_starved_leader_hands_over_though_one_peer_was_starved_a_while_ago` in
`tests/consensus/test_who_leads.py`.

**Cost.** None measured.
