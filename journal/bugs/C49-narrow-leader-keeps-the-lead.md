# C49: a leader behind a narrow link kept the lead

**Found by** the independent tester of the core (a model).

**How it showed.** The leader's links carried 1 Mbit/s each way, and the other two nodes got four jobs of 100 KB a second. All 120 submits
that were counted got 504. No job was lost.

**Cause.** Since the fix of C15, an old echo is excused while a long message is arriving, with no bound. This leader was always receiving one.

**Fix.** That of C27. Long messages only raise the round trip that is allowed, to 3 s. One message of any length still deposes nobody, since
the echoes that waited behind it all come at once, and a lag must last.

**Test.** `test_a_leader_whose_links_are_narrow_both_ways_gives_way` in `tests/contract/consensus/test_slow_machines.py`, which failed without the
fix. The finder's run now gets 120 of 120 accepted.

**Cost.** See C27.
