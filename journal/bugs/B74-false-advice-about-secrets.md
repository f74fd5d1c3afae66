# B74: a forming cluster advised checking secrets that matched

**Found by** a developer or tester (a model), in a node's log, and left as a lead.

**How it showed.** While a cluster formed, a node once logged that a peer "hung up on the proof; check that the cluster secrets match".

**Cause.** A listener with another secret says nothing, so the dialler takes a hang-up during the proof for one. But a node also closes its connections
when it has joined, and when it stops.

**Fix.** The advice is given only when two dials in a row end so. The same holds for the advice about certificates after a hang-up.

**Test.** `test_only_a_second_hang_up_on_the_proof_casts_doubt_on_the_secret` in `tests/peers/test_quiet_hang_ups.py`. With one hang-up it failed without the fix.

**Cost.** A wrong secret is named one redial later, which is about 0.15 s.
