# J26: a trial took more than its share of a flood

**Found by** the tester who checked the promises on the fixed code (a model), as a lead.

**How it showed.** A trial of 20% had 33% of the accepted jobs. In one process, with a leader that takes every
eighth offer, it had 48%.

**Cause.** The fix of J13 gave a trial's jobs an allowance of their own at the door. Each allowance holds the same
few probing jobs, however few jobs ask.

**Fix.** The door does not look at the trial.

**Test.** `test_a_trial_takes_only_its_share_of_a_flood` in `tests/gateway/test_intake.py`, which failed before the
fix.

**Cost.** By reasoning: if only a trial's models are overloaded, and it has over two thirds of the jobs (one third
when CPU is short), the door also refuses some of the rest. A trial whose models are full still gets less than its
share.
