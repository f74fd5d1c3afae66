# C27: a leader whose round trips take 3 to 5 s kept the lead

**Found by** the tester who checked the promises on the fixed code (a model).

**How it showed.** With 1.6 to 2.3 s of delay each way on the leader's links, all 40 submits at the two sound nodes got
504, for as long as the delay lasted. Even a round trip of 1 s made some appends time out. No job was lost. 0.4.0 does the same.

**Cause.** The fix of C16 counts an echo as silence only past 5 s. A submit at a follower takes two round trips, and has 6 s.

**Fix.** Each node measures its round trips from the echoes, and its heartbeats name the peers that have for 3 s answered after
more than 0.5 s, and three times later than a quorum. Once a quorum names the leader, one of them stands for election. A node that a
quorum names is passed over for the lead. See `consensus/laggards.py`.

**Test.** `tests/consensus/test_lagging_leaders.py`, and `test_a_leader_whose_round_trips_take_four_seconds_gives_way` in
`tests/consensus/test_who_leads.py`. Both failed without the fix.

**Cost.** Two bytes in a heartbeat. A leader that carried over about 170 KB of entries a second was at first allowed 2 s, and one whose CPU or link was seen to be full 3 s.
If load makes any leader lag by more, the lead goes round the nodes once. Each is then passed over for a minute, and twice as long at each
relapse, up to 16 minutes.

**What went wrong on the way.** At first only long messages counted as load. With every link at 2 MB/s and full of 20 KB jobs, the lead
then moved twice for nothing. And a third slow leader within a minute found nobody to replace it, as the tester of this fix (a model)
showed. If its round trips exceed 2 s, an earlier laggard now does, after a wait that doubles with each relapse.
Both limits were 3 s at first, which a submit can just bear. That tester showed that every append fails at 2.7 s.
With 1.5 s for every kind of load, the lead moved three times in 40 s on a full network, and up to 16% of the submits got 504.

**Options**, only reasoned. A lower `late_s` would count a slow follower as down, and stop a bare majority that needs it. A leader that
hands over by itself must first get its message through the very queue that is the trouble. A follower that simply stops following
would refuse its own callers whenever only its own link is slow.

**The fix's own regression.** Followers could not tell a slow leader from a load that would slow any leader, so the limits erred both ways.
With 100 callers on links of 10 Mbit/s the lead moved 2 to 6 times in 75 s, as the last tester of the core (a model) showed. And a leader whose
CPU or link was full kept the lead with round trips of up to 3 s, though appends fail at 2.7 s.

**Second fix.** The comparison was unfair, since only the leader's round trips carry a load. Heartbeats now say how much the sender's links carry.
Before a follower names the leader, it pads one heartbeat to the other followers with a second's worth of that, and a quorum must echo it within
0.4 s (`consensus/bandwidth_probe.py`). Bytes then need no allowance at all, and a busy CPU gets 2.2 s.

| 100 callers, 10 Mbit/s, 75 s | moves | accepted | 504 |
| --- | --- | --- | --- |
| before, the tester's four runs | 2 to 6 | 906 to 949 | 0 to 45 |
| with the first version of the probe, one run | 0 | 1,125 | 0 |

The final version moved nothing in five runs of 30 s with 30 to 120 callers, and every submit got 202.
`test_a_network_that_jobs_keep_full_moves_nothing` failed in 8 of 10 cases without it, and the busy leader's test failed too.
`test_a_flood_that_fills_every_link_moves_nothing` runs it on real nodes.

**Its cost.** A float in each heartbeat. A probe that fails takes about a second of each follower's link, after 3 s and then at waits that double
up to 40 s. A lagging leader stays, up to the 5 s at which it counts as silent, if no follower can carry 2.5 times its traffic, or if that is over 32 MiB/s.

**Options for it**, only reasoned. Allowing any loaded leader 5 s would have undone half of the first fix. Counting only entries misses the offers
to executors, which were about half of the bytes. Letting only the challenger probe leaves the leader named for a minute, and then replaced once the load ends.

**What went wrong on that way.** The first probe passed by mistake in one real run. It counted the leader's own echo, which had no padding
before it, took the traffic at a lull, and allowed for a round trip that another node's probe had lengthened. We did not find which of these it was.

A flood that queues over 5 s is [C74](C74-flood-on-narrow-links.md).
