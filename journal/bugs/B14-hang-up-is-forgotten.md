# B14: a hang-up during a short cut did not cancel its chat

**Found by** the independent tester of the core (a model), and the independent tester of the clients and
connectors (a model).

**How it showed.** The job ran to its end for nobody.

**Cause.** The cancel was tried once.

**Fix.** It is tried each second until it is answered or the node stops.

**Test.** `test_a_chat_whose_caller_hangs_up_in_an_outage_is_cancelled_after_it` in
`tests/api/test_slow_streams.py`.

**Cost.** None.
