# C82: nodes that are far short of CPU answer 504 in place of `busy` (open)

**Found by** the independent tester of the fixes to consensus (a model), as a lead.

**How it showed.** In the plan `starved`, three nodes share one core. Runs had from 0 to over 100 refusals that no
fault excused, nearly all 504. With a busy process on that core too, one run had 229. The replies are honest, and
nothing is lost.

**Cause.** Timing each phase of that run showed no single stall. A keyed submit waits in the kernel's queue, for a
read index, for an executor's verdict, and for its commit or the confirming of its refusal. Each takes several turns
of several loops, and those that passed 1 s took 1.4 to 1.8 s on average. The slowest submits so run out of their 6 to
9 s after they have been sent to the leader. It was first thought to follow from a planned stop, but the 504s also
come with no fault.

**Fix.** None.

**Test.** `test_nodes_that_are_far_short_of_cpu_refuse_jobs_plainly` in `tests/operations/test_floods.py` is expected
to fail, and did in both runs.

**Tried.** Letting one refusal for CPU speak, at the door, for all of a tenant's kinds of job gave 139 in one run.
That was too little evidence, so it was left out. No earlier build was run as a control.

Refusing a submit that has waited 1.5 s for the intake's window after one round, not eight, is safe, since it has not been
sent. It did not help: the test had 1,960 and 1,799 replies of 504 among about 7,200, against 1,683 and 2,935 without it, in
alternate runs. Once a submit has been sent, only its leader can say that it did nothing, and that reply is as late as any other.
