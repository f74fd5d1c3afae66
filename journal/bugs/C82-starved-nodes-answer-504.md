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

**Partial fix.** Most of the 504s came from the intake's window. Its first round was timed during the flood, so starvation passed for distance, and the window grew to 1,024.

| change, each on top of the last | replies of 504 among 7,200 |
| --- | --- |
| A submit that was never sent gets 503 when its time ends | 1,837 |
| Commits in calm times show the distance, and a process whose turns pass 0.1 s has only 16 submits out | 52, 37 |
| It sends only those with 30 turns' time left | 0, 214 |
| A late process also counts as starved once a submit is 1 s old | 0, 0, 0, 0, 17 |
| Not kept: it accepts no connections meanwhile (`bugs/C82-pausing-the-listener.patch`) | 0, 0, 0, 3, 17, 62 |
| Kept, without that: 15 turns in place of 30 | 0, 5, 25 |

Caution costs accepted jobs. In the flood of `test_a_flood_with_a_kill_at_its_peak_is_answered_in_time`, one run each, no limit on a starved process gave 1,820 jobs and 1,752 replies of 504.
With 30 turns it was 951 and 45, and with 15 it was 1,683 and 69.

The slowest submits that we traced had been sent as the
starvation began, when no signal showed it yet.

**What still happens.** A later tester (a model) made one run of each of these, on a machine that was busy besides. All the machines of a run shared one core, and even `/readyz` took up to 8 s.
No check of safety failed.

| machines | refusals by a connected majority | answers after over 10 s | other |
| --- | --- | --- | --- |
| Three nodes (`starved`, seed 494061) | 1,045, of which 55 were 504 | 0 | |
| The same, with sessions | 292 | 2 | |
| Three nodes and a runner | 1,140 | 15 | Two waits or streams outlasted their job by over 10 s. |
| The same, with sessions | 776 | 75 | Ten waits did. Four reservations outlasted 5 s of silence. |

The latest answer took 14.7 s. Most refusals were the documented 503 for a request that has not had its turn.

**Test.** `test_nodes_that_are_far_short_of_cpu_refuse_jobs_plainly` in `tests/contract/operations/test_floods.py` may
fail.

**Tried.** Letting one refusal for CPU speak, at the door, for all of a tenant's kinds of job gave 139 in one run.
That was too little evidence, so it was left out. No earlier build was run as a control.

Refusing a submit that has waited 1.5 s for the intake's window after one round, not eight, is safe, since it has not been
sent. It did not help: the test had 1,960 and 1,799 replies of 504 among about 7,200, against 1,683 and 2,935 without it, in
alternate runs. Once a submit has been sent, only its leader can say that it did nothing, and that reply is as late as any other.

**Reads before new jobs (K25, K54).** [One-worker nodes](../one-worker-nodes.md#the-real-causes) has two causes and their fixes. `kill-minority` refuses about a hundredth as many reads, but still fails three checks.

**`busy` in a flood (K57).** A keyless submit that gets no turn now gets `busy`. A keyed one still gets `unavailable`, since `busy` promises that no job has its key.

With [short turns](../one-worker-nodes.md#short-turns), one run refused no read that `majority_serves` counts, and failed two checks.

**An operator's reads.** A flood of them got every tenant's new jobs refused. Now only jobs that come with an operator's key are (`test_a_tenants_new_jobs_are_refused_before_its_reads`).

**Tokens held past 5 s (K26, K55).** Output and replies to probes were dated when they were read, which a starved process does seconds late. What may have been sent 5 s ago now reserves nothing
(`test_output_that_a_starved_router_reads_late_holds_no_dead_work`). This cause was found by reading, and the plan `starved` was not run again.

**Not mended.** The test of floods still meets a 504: 1 and 83 of 7,200 in its last two runs.
