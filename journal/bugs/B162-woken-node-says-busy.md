# B162: a node that woke from a pause refused requests as if it were short of CPU

**Found by** two independent testers (models), in runs of `keelhaul chaos stories`.

**How it showed.** Requests that waited in the socket of a node that was paused for 5 to 17 s got 503 `busy`, even background jobs and bodies that are due 422. Nothing was created. The checks `busy_has_cause` and `wrong_requests` reported it.

**Cause.** A node takes a full CPU queue and requests that were read late for a flood, and then refuses those that lay unread for 3.5 s. A pause gives both signs: its backlog arrives in one turn, and has waited as long as the pause. One request alone was served, which is all that the old test sent. A request that was already in the queue was refused by its overdue timer.

**Fix.** `PauseDetector` calls a gap of over a second a pause if the process used under 5% of it. Waits count from the end of the last pause, both in the socket and in the queue. A flood's long turns use the CPU, so they are judged as before. `PauseAwareClock` would not do, since it goes by the gap alone.

**Not changed.** The load signal still rises for a moment after a pause, and a woken leader may then refuse a background job. It does have a backlog to work off.

**Test.** `tests/api/test_woken_node.py`. Before the fix, 169 of its 200 malformed submits got `busy`.
