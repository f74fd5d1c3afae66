# Tests that fail now and then

## The problem

`.ci/run` failed in three tests on a commit that had just passed it. It has nearly 10,000 tests, so a test that fails once in a hundred runs matters.
It also took 23 of its 25 minutes. This entry covers the story run, the heavy tests and the set-up that all tests share.

## Method

We ran tests on eight cores with two to six times the workers that a full run gives so many cores. We also sampled the CPU time of every process of one full run,
on a machine that other work shared. Disks were not slowed, and no process was stopped on purpose.

| run | workers on 8 cores | result |
| --- | --- | --- |
| `chaos stories reloads --seed 1`, 36 times | 6 runs at once, beside a full run | 13 failed. With the checker's fixes, all 36 records pass. |
| The spoilers, on those 36 records | | 3 spoilers failed on some record. |
| 373 idle tests | 14, partly beside the next row | All passed. |
| 374 busy tests | 7, partly beside 14 idle or 10 slow ones | 9 failed. |
| The slow tests | 10, and then 15 | 5 failed. |
| The quick tests | 6, beside 7 busy ones | All passed. |

Five of those failures were regressions of that day: one in the product, and four from one change to a scripted node.

## The classes

**A bound that took dependent draws for independent ones.** This is almost certainly what failed the story run: it showed in 9 of 36 runs, and needs no load.
The check `trials` wanted a fifth of the jobs in the trial, within five standard deviations. But a session is drawn once for all its calls, and one session holds 110 of 900 jobs.
The cluster's random key puts that session in the trial in one run of five. The check now counts draws, and also requires a session's calls to agree.

**A checker's premise that was false.** `busy_has_cause` and `jobs_advance` assumed that the load needs under half the slots. The plan drains one of the two `large` servers, and the other then ran 26 to 32 requests in its 32 slots.
In 3 runs a job with a time-out of 3 s was refused, and in 2 a job with a deadline of 69 s waited 13 s for `large`. The manual allows both.
The checks now read from the servers' record when a model was three quarters full, and excuse only those two cases then. `tests/chaos/test_excuses.py` tries both sides of each bound.
Two smaller gaps were alike: a call in doubt gets 504 in place of `busy`, and a shed request gets `busy` even if it is malformed.

**All test workers together had one node's share of the CPU.** Linux divides CPU among sessions first, and each node has its own. The workers, which hold the scripted model servers, the relays and the clients' clocks, shared one.
In the slow tests a worker waited 2.4 ms for each turn on a core, and a node 0.6 ms. Each worker now starts a session.
In a model of this, with 8 busy sessions and 7 workers on 8 cores, a worker's median delay fell from 28 or 29 ms to 4, 11 and 4 ms, and its worst from 61 to 107 ms to 22 to 41 ms.
Killed in mid-run, the controller left no worker or node after 20 s.

**Luck in a test of the checker.** With seed 1, the planted bug `wall-clock-time-out` had only backward steps, so it needed a short time-out during one step of 13 s at one node. A loaded run caught it 0 times.
It now steps every clock forward, and was caught 842 times. The other nine bugs broke their checks 17 to 2,457 times, in one run each.
Three spoilers chose their victim by the run's speed, such as "a job from the last 40 s".

**Unseeded draws in tests without nodes.** `random`, Hypothesis and the workers' hash seed are now fixed in `tests/conftest.py`. We saw no failure from these. One property test still had Hypothesis's deadline of 200 ms.

**A documented refusal in a test's set-up.** A node refuses background work at its first lateness. `Machines.call` now waits out that one refusal.
Repeating every `busy` there would have hidden the refusals that many tests are about.

**A real bug that depended on a draw.** A job that kills engines cost five servers, not four, in 5 of 16 runs. Ten servers are dealt as 4, 3 and 3, and it failed on the holder of four.
That router took its share for a pool too small for control requests. It now counts the other routers' servers too, and 24 of 24 runs pass.

**One seed, with a bound inside the noise.** A test allowed a higher limit on rounds 0.03 more misses, and an unrelated change to the router moved its one seed from 0.015 to 0.048.
Over 16 seeds the mean was 0.011 before that change and 0.014 after, with a standard deviation of 0.023. The test now puts the same bound on that mean.

**The guard against hangs.** One test passed the default 240 s, and one took 212 s. Nine tests or files now have 600 s, which also starts them first.

**A port that was claimed on one address and used on all.** One test did so.

**Three more real bugs, each seen once in a full run on a crowded machine.**
A leader's patrol of the bucket waited for its claim, and then took the first lost upload, which `mend-bucket` had meanwhile mended. The node crashed. It now looks again after the wait.
And a rolling restart paged for a server that was `unknown`: its new holder had yet to check it. Such a server no longer counts as out, since a dead one is `down` within seconds.
Another rolling restart paged because a ready node "reaches no majority". A status asks for health and for reports side by side, so the likely cause is that the two straddled the node's start or stop. When they disagree so, it now looks again for up to a second.

**A race at the end of a drain.** A stopping node ended its chats 10 ms after it gave up their steps. In 2 of 64 runs the step's new text came first, and the chat ended in `stream_superseded` in place of `outcome_unknown`. The chats now end first.

**A command that was less patient than its node.** In one full run, `adopt-bucket` gave up after its 25 s while the node was still adopting, which takes 10 s as a rule. The node logged no error.
Our guess is that one request to the bucket got no reply, which a node waits 30 s for. We did not reproduce it. The command now waits 60 s, so that it outlasts one such request.

## Where the time goes

| phase | seconds, on a shared machine | cores in use by the tests |
| --- | --- | --- |
| Set-up and lint | 40 | |
| Quick tests, on two Pythons | 150 | |
| Slow tests | 437 | 11 to 21, and the machine was full |
| Busy and idle tests, side by side | 844 and 807 | 8 to 15 |
| The test that runs alone | 101 | |

We had guessed that the heavy tests fill the machine. They mostly wait, and use a third of it. No test is pinned to cores, though the Makefile said that each gets three.
So the heavy tests now have 14 and 20 workers in place of 10 and 16, and the slow ones 24 in place of 28. The idle tests ended with 90 s of one long test, which now starts first.
The next full run took 1,178 s in place of 1,578: 104 s for the quick tests, 337 for the slow and 605 for the heavy, which all passed. The machine was also quieter, so not all of that gain is ours.

A node's imports take 0.8 s of CPU, and a full run starts about 4,000 such processes. Turning the collector off for them saves an eighth of that, so we left it.

## What is left

- These failed only at four to six times the usual crowding, and were not changed: the story run with two of its spoilers, the planted bug `early-acknowledgement`,
  `test_a_rolling_restart_under_load_costs_nothing` (its scripted server stalled for 2 s) and `test_the_busy_tenant_gives_way[uploads-n1]`.
- A router that held only two servers let such a job kill 7 of 10. That has [since been fixed](blame.md#a-router-that-holds-one-or-two-servers).
- One or two runs of a test say little about a failure that comes once in fifty.
- The tests still have some 500 fixed sleeps. None failed here.
- We did not pin workers to cores. That would make a test independent of its neighbours, but a cluster of several nodes would lose its bursts.
- The spoilers still use a fresh record. A stored one would make them certain, but would not show a check that a changed reply had blinded.
