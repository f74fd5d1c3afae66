# C14: a flood was answered late

**Found by** the first independent review of behaviour under stress (a model).

**How it showed.** Three nodes on one core, at 6,000 keyed submits a second with the leader killed, took up to
12.1 and 14.7 s in two runs of 0.4.0. With the other fixes of this release and without this one, four runs
took 16.8 to 19.9 s.

**Cause.** A turn of the loop handled all that had arrived, so heartbeats and replies waited for seconds
behind it. A request's limit began only when its handler ran.

**Fix.** Changes take turns by tenant, 128 at a time, and one limit of 9 s covers all of a change. It counts
from when the kernel got the request, and is 1.5 s shorter in a flood, since timers and replies are then late
too. One that has had no turn in 4.5 s gets 503 before its body is read. The listener accepts 1,024
connections a turn. In three runs on a crowded machine the slowest answers took 8.8, 8.8 and 9.2 s.

**Test.** `test_a_flood_of_changes_is_handled_a_few_at_a_time` in `tests/api/test_shared_limits.py`, and the
test after it.
The flood itself is in `tests/contract/operations/test_floods.py`.

**Cost.** In such a flood some requests get `unavailable` in place of `busy`, repeats among them.

**Tried.** Turns alone passed the finder's script three times, but failed the same flood in front of the
simulated pool. Counting from the kernel's time gave 9.8, 11.3 and 9.9 s: new connections waited up to 10 s
to be accepted, at 256 a turn. Accepting more gave 10.0 and 9.8 s. The slack for queued requests alone gave
8.8 and 10.1 s, since some find the queue empty just after it has been shed.

**Since.** On a crowded machine one run's slowest 504 took 10.5 s. A queued change now has 2.5 s less, and one that
finds no queue counts up to 2.5 s of its wait in the kernel, where both were 1.5 s. Two runs then gave 7.1 and 9.4 s.
The margin is still thin, since no limit shortens a turn of the loop on a starved core. The cost is a 504 up to a
second sooner, in a flood or after a pause.

**Where the time goes.** A later run took 10.7 s. Probes showed turns of the loop of up to 2.3 s, with no one cause: HTTP took over half of their CPU, and
routing a fifth. The slowest request had waited 6.6 s to be read, found the queue just shed, and so was taken to have sat through a pause. Others were
answered up to 3.1 s after their limit. Now, once a queued change has been read over 0.5 s late, every change for 5 s counts as queued and has 1 s less.
Two runs then gave 6.9 and 8.2 s, where two with probes had given 10.7 and 9.0 s. A new connection takes several turns to be read, 9 s at worst, which
no limit shortens. `test_a_change_that_is_read_late_is_served_after_a_pause_but_not_in_a_flood` shows the rule.
