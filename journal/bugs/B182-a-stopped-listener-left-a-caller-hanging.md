# B182: a listener that stopped left a caller hanging (fixed)

**Found by** one failure of `test_what_clients_hold_from_before_a_growth_works_after_it`, whose reply was not recorded.

**How it showed.** For up to 4 s after a `repartition`, a node answered 503, "One of this node's workers does not answer". No fault was needed.
Two or three callers that repeated keys through two growths, on crowded cores, met it in at least 7 of 64 runs.

**Cause.** Before a growth, a node tries its new ports with a listener of its own, and then stops that one. A connection that was accepted in that very turn of the loop
had its task cancelled before the task's first step, so nothing closed the socket. The caller waited out the limit on silence before it dialled the partition's real listener.
A node that forms a cluster, or calls the roll, stops a listener in the same way.

**Fix.** The task takes the socket over in its first step. If the task ends without having done so, the socket is closed. The same load then met the fault in none of 30 runs.

**Wrong guesses.** That a deleted key had got `busy`: neither crowded cores nor pauses of the nodes gave that. That links were opened after the mesh had closed its own: closing them again changed nothing.

**Test.** `test_a_listener_that_stops_hangs_up_on_whoever_calls_just_then` tries each order of the call and the stop, a turn of the loop apart. One of its twelve failed before.
