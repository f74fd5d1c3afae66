# B8: a fail-over passed 10 s once every sync took about 3 s

**Found by** the makers of the first list of bugs (models), who had seen it once.

**How it showed.** In the simulator, three busy nodes lost their leader. With syncs of 3 s, a new request was committed 9.7 to 12.3 s later. Nothing was lost.

**Cause.** Four syncs followed each other: the rest of the one under way, the vote, the term's first entry and the request.

**How many it must have.** A vote must be on disk before it counts, and a request before it is acknowledged. Nobody may take the request before the votes are in, so those two cannot share a sync.
A disk that does one sync at a time must also finish the one under way. That makes two, and up to one more. Only the term's first entry can go.

**Fix.** That entry is there because a leader of some term in between may hold entries that could still replace the winner's. So each vote now also says which term the voter has just left.
If a quorum has saved the winner's very log, and came straight from that log's last term, no term in between can have won. The votes then commit the log, and the winner serves at once. Its first entry shares a sync with the first requests.

A node that was recovering names no term, since its disk may have lost a vote. A change of membership still waits for an entry of the new term.
The rule applies only after `finalize`, and only if a quorum's sync takes over 0.25 s, since faster disks gain nothing that a client would see.

| from the kill to a request's commit, 50 requests a second, 12 seeds each | before, s | after, s |
| --- | --- | --- |
| 3 nodes, syncs of 3 s | 9.5 to 12.3 | 6.5 to 9.3 |
| 5 nodes | 9.8 to 12.4 | 6.7 to 9.4 |
| 3 nodes with 4 shards | 9.6 to 12.5 | 6.5 to 9.4 |
| 3 nodes, syncs of 1 s | 3.2 to 4.2 | 2.1 to 3.1 |

Reads come back a whole sync sooner, after 3.1 to 6.0 s. Three real nodes under load, with each sync delayed by 3 s, gave their first 202 after 4.0, 5.0 and 6.0 s. Before, it was 7.0, 8.0 and 12.4 s.

| option | why not |
| --- | --- |
| Skip the entry if a majority had saved the whole log in the old term | It applied in 0 of 20 busy runs, where the last entries are saved together with the vote. |
| Skip it if a majority merely holds the same log | Spin finds a lost entry (`SKIPS_TERMS`). |
| Count a vote before its sync, having reserved the next term on disk beforehand | Every follower that restarts would then depose its leader. Not built. |

**Limits.** If the survivors' logs differ, or an election fails first, the fail-over takes four syncs as before. Three syncs pass 10 s once each takes about 3.2 s.
Until the new term's first entry commits, a request that got 504 from the old leader can still take effect through a second fail-over, as 504 allows.

**Tests.** The cases with `INHERITS` in `spec/cases.py`, `tests/consensus/test_inheriting.py`, and the two tests with syncs of 3 s in `tests/consensus/test_slow_disks.py`.
With three nodes, three terms and a crash that may leave an old or empty disk, Spin searched 10.5 million states.
