# C154: an overload of loops or sessions that were bound to one model was admitted

**Found by** an independent tester of the core (a model).

**How it showed.** With room for 267, up to 843 loops were accepted and at most 107 were on time. Of over 400 sessions, none was.

**First cause.** Admission added one wait in that model's queue for each listed step. A loop queues once a round, and a session once a call. Counting those was not enough: 74 of 496 loops and 49 of 538 sessions were on time.

**Second cause.** In a lasting overload a job was put back by its tokens left over its chance of being sound. On a weak model that chance falls at every step, whatever the outputs.
A job of eight like steps counted as 187 tokens when new, and 291 after three. So each new job passed all begun ones, found no queue, and fell behind in its turn.
Bounds and loops were not needed: plain chains of eight steps, in a pool that is mostly the weak model, had 41 of 913 on time.

**Wrong guesses.** We first blamed noise in the predicted lengths. Then we sorted the models' queues again at each tick, as the shared queue is, and no job at all was on time.

**Fix.** The chance is divided by what was expected before each step ran, so only bad news puts a job back. It counts for less the more steps are left, since each may mend the job.

The benchmark's ratios are to the code before, on the ten tuning worlds of the row `overload`, with standard errors of about 0.01. The other columns are on time of admitted, for bound chains in a scripted pool with random scores.

| rule | misses | 8 steps | 24 steps |
| --- | --- | --- | --- |
| Soundness plays no part | 1.013 | 131 of 131 | 39 of 39 |
| Over what was expected, to the power 0.7 | 0.998 | 103 of 164 | 31 of 80 |
| The same, to the power 0.3 | 1.017 | 120 of 135 | 35 of 47 |
| **The same, to a power of 0.9 less a tenth for each step left** | 1.003 | 108 of 140 | 39 of 39 |

**Cost.** None that `keelhaul bench routing --alone` can tell, at its default size and seed. We chose among the four rules on the first of these rows, in one run each.

| row, tuning worlds | 0.6.0 | before | after | ratio to before |
| --- | --- | --- | --- | --- |
| `overload`, 0 to 9 | 51.0% | 51.0% | 51.1% | 1.003 ± 0.008 |
| `overload` with `--seed 2`, run after the choice | 50.6% | 50.8% | 50.9% | 1.001 ± 0.009 |
| `surge`, 0 to 5 | 33.9% | 33.9% | 34.0% | 1.001 ± 0.009 |
| `scored`, 0 to 5 | 25.4% | 25.4% | 25.4% | 1.001 ± 0.004 |
| `no-scores`, 0 to 5 | 26.3% | 26.3% | 26.3% | 1.000 |

In `overload` the misses shift: wrong answers go from 18.4% to 20.0%, and late or refused jobs from 32.6% to 31.1%. The worst world of any row has 1.04 times its misses.

**Tests.** `test_overload_of_one_model.py` and `test_overload_of_bound_sessions.py` in `tests/executor`, and `test_new_jobs_do_not_displace_like_ones_that_have_begun_on_a_weak_model` in `tests/routing/queueing/test_lasting_overload.py`.
