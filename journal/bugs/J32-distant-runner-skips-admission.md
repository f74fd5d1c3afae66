# J32: beside a runner over 0.4 s away, an overload was accepted

**Found by** the independent tester of the core (a model).

**How it showed.** At a round trip of 0.5 s, 656 jobs were accepted, and 560 timed out.

**Cause.** An offer with no verdict after 0.4 s made its executor suspect. With every holder suspect, jobs were
accepted unasked.

**Fix.** An executor echoes each ping at once, and an offer gets 1.5 of its round trips on top of the 0.4 s. A
holder that has lately refused a job is asked even while it is suspect.

**Test.** `test_distant_runners_judge_every_job_of_an_overload` with one runner, in
`tests/leader/test_late_messages.py`, which failed before.

**Cost.** One more status a second from each executor. If the only holder freezes during an overload, submits wait
for the 2 s that it takes to replace it.
