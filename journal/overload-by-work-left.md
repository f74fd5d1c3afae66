# Serving an overload by predicted work left

## The problem

0.5.0 chose at admission which jobs an overloaded pool would serve. But a prompt says little of a job's length, and its first step says a
lot. A rule with no model of quality at all, shortest remaining work first, missed 0.90 times as many jobs in a lasting overload.

## The design

One priority for every queue: a job's turn by its deadline, plus a delay for each predicted token that it has left. The delay is 0 in a calm,
half a usual deadline for a mean job in a crowded pool, and six more once the overload has lasted. So one formula moves from earliest deadline
first to shortest first, and a batch that is due tomorrow yields with no rule of its own. The queue is sorted again a little at each tick.

The length that puts a job back as far as the head of the queue now is, is the cut-off. It prices second attempts and sets the door. It replaces
0.5.0's feedback controller for a limit on length, with its aim, drain, width and floor, the overload's depth, and each job's pace.

## Each lever

Ratios are to 0.5.0's misses, in small pools on tuning worlds: 15 surges, and 10 lasting overloads (8 where marked *). Standard errors are about 0.025.
Variants share their jobs, so differences between neighbours are surer than that, but those under 0.01 mean nothing.

| | surge | lasting |
| --- | --- | --- |
| First draft: priced by the tokens of the job near the head, and refusing at 2.5 times those | 0.977 | 0.853 |
| the same, refusing at 1.4 times | | 0.945 |
| the same, a delay of 20 deadlines in place of 6 | | 0.851 |
| the same, a displaced job worth 0.4 in place of 0.72 | | 0.855 |
| the same, a displaced job worth 0.08 in a surge in place of 0.24 | 0.957 | |
| the same, a surge's delay of 0.1 or 1.5 deadlines in place of 0.5 | 0.997, 0.988 | |
| The cut-off from the head's priority, with a door 1.2 deviations above it | 0.953 | 0.884 |
| a margin of 1.3, twice the price, and the door at 1.45 deviations | | 0.909* |
| the door at 2.4 deviations | | 0.863* |
| that, and hopeless with 85% of the run time left in place of 55% (not kept) | | 0.855* |
| that, and a job that may be spoiled counts as longer (kept) | | 0.844* |
| The door at 3.5 times the log variance, with the shares for long and late jobs | 0.950 | 0.865 |
| at 12 times | | 0.838* |
| at 12 times, and a laxer check of the wait (not kept) | | 0.833* |
| At 8 times, with the repaired reading of scores and the floor outside the limit on prices | | 0.811 |

**The door is the lever.** Every refusal of a job of unsure length costs misses, since trying its first step is cheap. So the door now closes
only on jobs that are surely too long. The price is that a quarter of jobs are admitted and late, where 0.5.0 refused them. Of the longest tenth 92% are
missed, against 85%. The mean time of all completed jobs is four times 0.5.0's, and that of on-time jobs 0.86 times.

## What failed

- **Late jobs aged to the front.** With a fixed delay, a job that was ten minutes late came before fresh ones once the overload ended. Its turn now counts from the present.
- **The limit on a price included the floor.** In an overload the floor took 0.3 of the 0.5, so no queue could make the strong model dear enough.
  With no scores, 250 steps waited for it while the weak model ran late jobs. The floor is now added after the limit.
- **An all-or-nothing exemption for a tenant within its share** admitted jobs of any length whenever the queue was short, and the cut-off
  then followed those jobs down. A lone tenant had 28% of its longest jobs admitted, and as few of its short ones. 0.5.0's gradual form is back.
- **A delay for any long queue hurt clients that wait for their answers.** A hundred of them, all on time under 0.5.0, had 4% of their jobs late and some refused.
  The benchmark has no such clients, and only a scripted pool showed it. The delay now needs a queue that has grown for 8 s. With no such threshold it fed itself, since long jobs that wait add to the queued tokens.
  Their start still looks like a surge: 7 offers were refused in it, and 0.8% of jobs were late. With 150 clients that retry at once, 7% are late against 2%.
- **That threshold alone cost misses, and the benchmark's part in CI caught it:** 39.5% became 42.9% in its two worlds. In a small pool an overload's age lapses by chance, and the order
  then fell back to deadlines. The delay now also applies while the queue is longer than a usual deadline. That gave 39.6% there, and 0.817 on the ten worlds, from 0.825.
- **One credit for refused and late jobs** would have gone to the late ones, which ask at every sorting. Each has its own.
- **The queue kept every tenant that it had seen** until it was empty, which late jobs now prevent. It forgets them once they outnumber the waiting steps.

## Jobs of one size

Once an overload has lasted, a job must be shorter than the cut-off by a margin, and one of unsure length gets the benefit of the doubt. Where all jobs are alike, the cut-off is their own length, so all of them fail that test until the queue has drained.
Release 0.7.0 learned the variance of lengths slowly, and its doubt let them in for a while. When [variances came to settle sooner](near-the-bound.md#what-was-tried), the fault showed in a surge of 40 s.

A job is now shed only if it is also a fifth longer than the shortest tenth of the latest offers. Otherwise nothing shorter would take its place, and only its deadline can refuse it.
These are the jobs that ended on time, of 30 a second on 16 scripted slots, with one seed:

| the surge lasts | before variances settled sooner | before this change | after |
| --- | --- | --- | --- |
| 40 s | 849 | 782 | 860 |
| 120 s | 1,599 | 1,585 | 1,920 |

The price is that five or six admitted jobs end late, where none did, and that such jobs queue for most of their deadline.

## Open

Late jobs are held until the overload ends or they time out. In an overload of a quarter of an hour they can reach the limits on unfinished jobs,
and those refuse long and short jobs alike. That case was not measured.
