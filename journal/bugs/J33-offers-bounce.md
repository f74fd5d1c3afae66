# J33: offers went back and forth between two distant runners

**Found by** the independent tester of the core (a model).

**How it showed.** At round trips of 0.5 or 0.6 s and a full pool, 13 and 16 of 20 submits got 504.

**Cause.** Each offer was taken back after 0.4 s, so its verdict was void when it came.

**Fix.** As for J32, an offer's patience follows the round trip.

**Test.** `test_distant_runners_judge_every_job_of_an_overload` with two runners, in
`tests/leader/test_late_messages.py`, which failed before. The finder's test passes.

**Cost.** As for J32.
