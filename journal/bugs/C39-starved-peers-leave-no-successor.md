# C39: a leader without servers found no successor among peers that had been starved

**Found by** the independent tester of the fix of C28 (a model).

**How it showed.** After both followers had been starved, a leader whose servers file was emptied kept the
lead for 38 s, against 4 s before.

**Cause.** With the fix of C28, one well peer makes a starved node unfit, even if that peer has no servers.

**Fix.** A peer counts as better off only if it also serves as many models.

**Test.** `test_a_leader_without_servers_hands_over_though_its_peers_were_starved` in
`tests/consensus/test_who_leads.py`. The finder's run on real nodes was not repeated.

**Cost.** None measured.
