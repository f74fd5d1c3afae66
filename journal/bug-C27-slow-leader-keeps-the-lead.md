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

**Cost.** Two bytes in a heartbeat. A leader that carries over about 170 KB of entries a second is allowed 2 s, and one whose CPU or link is seen to be full 3 s.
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

**Still open.** Followers cannot tell a slow leader from a load that would slow any leader, so the limits err both ways.

- A load that keeps over 2 s queued on every leader's link moves the lead for nothing. The last tester of the core (a model) saw 2 to 6 moves in
  75 s at 10 Mbit/s, with 18% fewer jobs and up to 45 replies of 504. Before this fix that load moved nothing. The fix stays, since one slow link
  at the leader used to stop every submit.
- A leader whose CPU or link is seen to be full keeps the lead with round trips of up to 3 s, though appends fail at 2.7 s.

Each has a test in `tests/consensus/test_lagging_leaders.py` that is expected to fail.
