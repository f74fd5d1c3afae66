# W16: a lagging node that won set the log's clock back

**Found by** the independent tester of stored state (a model).

**How it showed.** A report of the last 5 s counted jobs that had ended over 40 s before.

**Cause.** A copied log tells only the time of its last entry, and the winner resumed from that.

**Fix.** Heartbeats carry each log's clock and last term. A winner takes the best reading among the peers whose log
ends in the same term as its own. Each is a lower bound of one leader's clock, so time still never runs early.

**Test.** `test_a_node_that_copies_a_log_and_wins_does_not_set_its_clock_back`. The simulator checks at every
fail-over that the clock gains nothing.

**Cost.** None measured.

**Options.** Sending the clock with the copy would lose the time that a large copy takes. A reading from another term
may be ahead.
