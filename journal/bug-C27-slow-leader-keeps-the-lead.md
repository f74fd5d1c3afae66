# C27: a leader whose round trips take 3 to 5 s keeps the lead (open)

**Found by** the tester who checked the promises on the fixed code (a model).

**How it showed.** With 1.6 to 2.3 s of delay each way on the leader's links, all 40 submits at the two sound nodes got
504, for as long as the delay lasted. No job was lost. 0.4.0 does the same.

**Cause.** The fix of C16 counts an echo as silence only past 5 s. A submit at a follower takes two round trips, and has 6 s.

**Fix.** None was tried, for lack of time. One to try: heartbeats carry each node's round trip to a majority, and a leader
hands over when its own stays above about 2 s while most peers' are short.

**Test.** `test_a_leader_whose_round_trips_take_four_seconds_gives_way` in `tests/consensus/test_who_leads.py` is
expected to fail.
