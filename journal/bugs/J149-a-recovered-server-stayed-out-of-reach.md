# J149: jobs waited beside a server that had recovered, if another runner or partition held it

**Found by** an independent tester (a model).

**How it showed.** After an outage from which one server came back, a job had not run after 60 s with three runners, or after 75 s with two partitions.

**Cause.** Only a step shows that a `failing` server works, and only its holder can send one. The server stayed with a holder that had no steps.

**Fix.** An executor reports each model whose steps wait while all the servers that it holds have failed (`Status.stranded`). The leader trades one of its slots for one on the server that it has tried least lately, from a holder with no step for that model. A partition with no such step and no working slot lends its `failing` servers. A borrower with no such step no longer keeps one.

**What failed.** At first the step often went back to a server that had failed it, and not to the new one. Six servers then took up to 54 s. A retry now prefers a server that has not failed the step, and the worst of 24 scripted runs fell from 39 s to 23 s.

**Options that were not built.** A control request from the idle holder would need a request that belongs to no job, and costs money on a paid model. Dealing out the `failing` servers does not do: one job cannot trip a breaker, so the first that it got would count as working for ever.

**Limit.** Until an upgrade from 0.6.0 is finalized, no slots are traded. A partition borrows only while its own servers are `down` or `failing`, which one job alone does not bring about (see J79).

**Tests.** `tests/executor/test_recovered_servers.py`, `tests/executor/test_recovered_server_stays_out_of_reach.py` and `tests/leader/test_lending.py`.

**A second cause.** The test on real processes failed once, with a job still waiting after 60 s. The step kept retrying servers that refused it but were not yet `failing`, and a step that has failed was never sent to test a server that is.
On the virtual clock, 4 of 600 seeds were still waiting after 100 s, both in 0.7.0 and since. A step that every server in service has turned away now tests the `failing` ones that only refuse work. The worst of the 600 seeds takes 52 s.
A `failing` server can still be traded away before its test is due, which is probably that tail.
