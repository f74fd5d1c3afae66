# J80: sound jobs failed beside two working servers of twelve

**Found by** an independent tester (a model).

**How it showed.** 3% of lone jobs spent their eight attempts on broken servers.

**Cause.** If none of four control requests was answered, no more were sent, and the step went on to the servers that had just failed them.

**Fix.** It shuns those. Before its last two attempts, all other idle servers are asked.

**Tests.** `tests/routing/test_sound_jobs_fail.py` and `tests/routing/attempts/test_sound_steps_find_servers.py`.

**A wrong guess** was that each step may ask them all. That multiplied the traffic in a total outage, so a server that failed in the last 30 s is not asked.
