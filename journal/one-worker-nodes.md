# Five of twelve nodes killed, with one worker each

**Problem.** `keelhaul chaos --scenario kill-minority --seed 801166` failed 7 of its 34 checks on an overloaded machine, `never_lost` among them. We guessed that quiet cores would cure it. **That was half wrong.**

## On too few cores

On 7 cores, 8 checks failed again, and the clients lagged by up to 25 s. `never_lost` named 2,685 jobs. We started the nodes again on their folders, and read all 22,059 acknowledged jobs.
All 21,946 that nobody had asked to delete were there, and had ended. The checker had [never read many of them](bugs/T13-a-late-acknowledgement-was-never-audited.md).

One reply was called undocumented. It was the documented 409, for an append that its own client's cancel had overtaken. The other failures were of time limits, refusals, and steps that still ran at the end. We did not trace each.

## On quiet cores

Three runs each, in turn, on 32 cores. The host withheld much CPU in the second run of `cd2f9c56`.

| | 0.5.0 | `cd2f9c56` |
| --- | --- | --- |
| Checks passed | 33, 32, 32 | 31, 31, 31 |
| Misses in the minute before, % | 15.1, 15.4, 15.5 | 16.4, 24.5, 16.9 |
| In the minute after, % | 25.7, 31.5, 39.7 | 30.0, 48.8, 33.0 |
| Fail-over, s | 1.4, 2.7, 2.5 | 3.0, 3.7, 3.4 |
| Refusals that `majority_serves` reports | 0, 0, 0 | 36,581, 48,688, 46,609 |

Both releases run out of CPU: the scenario leaves seven workers, where the default would leave 14 to 21. With two or three workers a node, [every check passes](figures-before-0.8.0.md#changes-and-faults-under-load).
But with one, this release is the worse of the two. We did not look for the cause of its slower fail-over.

## Why reads are refused: the first guess

They fail after 4.6 to 4.9 s, which is the wait for a turn of CPU. A late process gives tenants' requests a quarter of a core. Until [B96](bugs/B96-busy-tenants-were-never-held.md) was fixed, each tenant could take a quarter.

| eight uneven tenants on a scripted clock ask for | refused by 0.5.0, and just before that fix | since |
| --- | --- | --- |
| 0.20 of a core | 0% | 0% |
| 0.35 | 0% | 20% |
| 0.50 | 0% | 37% |

We had guessed that a read had become dearer. An expired wait is charged 465 to 552 µs, against 486 to 519 in 0.5.0.

Nothing was changed then. This load needs about 0.4 of a core for reads, which would come out of the jobs' time while jobs are already refused. Reads that cost a third less would also do.
The scenario keeps its one worker, so that it still shows the fault. It is listed under C82, and the changelog gives the upgrade step.

## The real causes

**B96 was not the main cause.** With a share of 0.9, reads were refused all the same, and a profile had given the API's handlers only a tenth of a core. Both causes are in `CpuQueue`, which 0.5.0 did not have.

1. **A turn began 8 ms of requests, however long it was.** Accepted jobs made turns of about 100 ms, so requests had under a tenth of the CPU. Charged requests may now begin half of a turn.
2. **A read's cost was taken to be all that was spent since the last one began.** The kill makes thousands of waits start together, and they end together every 5 s. A trace showed estimates of 2 to 11 ms for reads of about 0.5 ms. It is now learned from whole requests.

Three rules then put reads before new jobs. A job's one long poll counts for a third. While reads wait over 1 s, each tenant may have a quarter, as in 0.5.0. After 3 s, that tenant's new jobs get `busy`.
The eight tenants of the table above are refused nothing again. The price is that several tenants who all flood with reads can take 90% of a late process.

**The slow "fail-over" is no election.** In the run whose logs we read, the leader was not among the five. The figure is the slowest acknowledgement in the next 10 s, while the survivors restart the lost jobs and the waits come in waves.
Submits stand in the same queue as reads, which may be why it grew after 0.5.0. But mending the queue did not shorten it, so that is not shown.

## Runs

One run each, on 32 cores that other work shared. The last four had a raised priority. So small differences mean nothing, and no row is from quiet cores.

| | load average at the kill | checks | refusals in `majority_serves` | slowest acknowledgement, s | misses before; after, % |
| --- | --- | --- | --- | --- | --- |
| Unchanged | 40 | 31 | 50,510 | 2.9 | 15.2; 39.2 |
| A share of 0.9, no limit on jobs, and steps deferred by their slack (`one-worker-nodes-deferring.patch`) | 71 | 30 | 370,526 | 3.8 | 21.1; 59.8 |
| A third of a turn, and an early form of the three rules | 29 | 31 | 5,352 | 2.9 | 14.6; 49.3 |
| Half of a turn, steps start for 8 ms at most, and a very late cluster gets no headroom (`one-worker-nodes-sooner.patch`) | 37 | 31 | 1,062 | 2.3 | 15.5; 48.7 |
| That, and the second cause mended | 41 | 31 | 146 | 2.9 | 15.0; 37.3 |
| **Kept:** the same without that patch | 53 | 31 | 632 | 3.6 | 15.1; 39.1 |

The second patch looks useful: in its last run, the first 6 s had no acknowledgement over 1.43 s. It was left out because [short runs of starts cost CPU](cpu-limit.md), and that cost was not measured.

**The scenario still fails.** The survivors were at 88 to 100% of their cores, and a quarter of the minute's jobs were refused. `few_extra_misses` counts each `busy` as a miss, and allows three points.
We found no order of refusals that meets it. Deferring patient jobs might, but its one run was on too crowded a machine to tell.

## Short turns

Three more causes, of which the first two came after 0.5.0.

1. **The intake took a full process for a starved one.** It then had only 16 submits out, while 70 came each second, and the rest queued for 1.5 s. This is the likeliest cause of the slower fail-over, though it was not changed alone. The window is now at least what was promptly accepted in the last 2 s.
2. **A read takes a second turn, to unpack its job,** and those had only 8 ms of a turn however long it was. They now have what charged requests have.
3. **Starting steps for a third of each turn held nothing back,** since starts are about a tenth of a full process's time. A turn that is over budget now gives them 5 ms. What that costs a full cluster in steps a second was not measured.

These are single runs on 14 cores, which the clients and servers shared. The cores were nearly full before the kill, and the clients' own lag, up to 1.7 s, counts in the acknowledgements.

| the scenario as shipped | checks | refusals in `majority_serves` | slowest acknowledgement, s | misses before; after, % |
| --- | --- | --- | --- | --- |
| Before | 31 | 1,361 | 3.6 | 16.1; 52.6 |
| **After** | 32 | 0 | 2.4 | 16.8; 48.2 |

The options were tried with a warm-up of 45 s and no checks. The counts are for the minute after the kill.

| | `unavailable` | `busy` | slowest acknowledgement of the first 10 s |
| --- | --- | --- | --- |
| 0.5.0 | 0 | 6,200 | 2.1 |
| Unchanged | 0 | 9,100 | 3.0 |
| Starts 6 ms, requests at most 16 ms, a window of 160 | 630 | 10,500 | 1.5 |
| That, with steps deferred by their slack and no limit on jobs | 14,600 | 8,500 | 1.4 |
| **Kept:** starts 5 ms, requests at most 64 ms | 0 | 6,300 | 1.6 |
| Starts 3 ms in a budget of 8 (the leader died too) | 0 | 7,600 | 1.8 |
| Kept, and admission divides the executors' lateness by 3.5 (the leader died too) | 0 | 1,800 | 1.5 |

Deferring fails because each deferred job goes on being polled. The last row refused almost nothing for 50 s, and is the next thing to try on more cores.
But its jobs in flight grew from 13,000 to 15,500, later acknowledgements took 2.9 s, and its misses were not counted.
Most runs started fewer requests from about 30 s after the kill. Profiles kept their shape, and we did not find the cause.

## Tolerating late executors

That last option (`one-worker-nodes-tolerating.patch`) then had three runs of the scenario as shipped, in turn with the kept code, on 32 quiet cores. **It is worse, and was not kept.**

| | kept, `85224834` | admission divides the executors' lateness by 3.5 |
| --- | --- | --- |
| Checks passed | 32, 32, 32 | 31, 30, 32 |
| Refusals in `majority_serves` | 0, 0, 0 | 25,452, 10,234, 0 |
| Slowest acknowledgement, s | 3.9, 2.8, 3.1 | 1.6, 3.4, 1.6 |
| Misses before, % | 19.1, 16.3, 16.0 | 17.7, 16.8, 15.6 |
| In the minute after, % | 64.9, 40.0, 47.5 | 65.2, 63.9, 38.2 |
| Jobs of that minute's 29,500 that were refused | 16,939, 8,095, 10,804 | 13,115, 12,087, 5,097 |
| That were late | 727, 982, 935 | 4,642, 5,152, 3,125 |

The jobs that it lets in come late, and their polls crowd out other reads. `few_extra_misses` allows three points, so seven workers must finish nearly all of 500 jobs a second in time.
With the mildest refusals that we tried they finished 21,300 of the minute's 29,500. No order of refusals makes up for that: it needs less CPU for each job.

The kept code passes `majority_serves`, which 0.6.0 did not, and refused more jobs than 0.6.0 did on another day. The host withheld 39 s of CPU in its first run, and 14 to 17 s in the others.
