# W204: overlapping first calls got different deadlines across a change of leader

**Found by** an independent tester (a model).

**How it showed.** Three first calls offered 1000, 2000 and 3000 s while the leader was stopped. They got 1000, 2000 and 999.97 s.

**Cause.** A pending offer is only in the leader's memory. The next leader lets another call stamp its own before the first is reported or its job can be found.

**Fix.** The home commits each offer before it lets the call go on, in place of the read barrier that it made there. The next leader holds other deadlines back until that call's verdict, or for 10 s, and then looks in the session's jobs. A refusal withdraws the offer.
We did not have each new leader wait out its predecessor's calls, since no session could then begin for 10 s after a fail-over.

Three more ways to two deadlines were found by reading, and closed:

- One call's refusal withdrew an equal offer of another call, so a third deadline got through.
- A later call reported its own header, which a new leader could take for the session's.
- While one call searched for an offer that was never reported, a second went on without a search.

**Cost.** A first call with a deadline makes one more commit, and two if it is refused. In three alternating runs of 1,500 accepted first calls on three nodes, each took 6.4, 7.4 and 9.3 ms of CPU, against 7.0 to 7.2 ms before. The median was 37 to 40 ms against 38 ms.

**Tests.** `tests/gateway/test_session_begun_in_a_hand_over.py`, which is a race, and `test_session_calls.py`, which is not.
