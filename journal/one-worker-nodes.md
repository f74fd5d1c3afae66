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

Both releases run out of CPU: the scenario leaves seven workers, where the default would leave 14 to 21. With two or three workers a node, [every check passes](../docs/performance.md#changes-and-faults-under-load).
But with one, this release is the worse of the two. We did not look for the cause of its slower fail-over.

## Why reads are refused

They fail after 4.6 to 4.9 s, which is the wait for a turn of CPU. A late process gives tenants' requests a quarter of a core. Until [B96](bugs/B96-busy-tenants-were-never-held.md) was fixed, each tenant could take a quarter.

| eight uneven tenants on a scripted clock ask for | refused by 0.5.0, and just before that fix | since |
| --- | --- | --- |
| 0.20 of a core | 0% | 0% |
| 0.35 | 0% | 20% |
| 0.50 | 0% | 37% |

We had guessed that a read had become dearer. An expired wait is charged 465 to 552 µs, against 486 to 519 in 0.5.0.

## The choice

Nothing was changed. This load needs about 0.4 of a core for reads, which would come out of the jobs' time while jobs are already refused. Reads that cost a third less would also do.
The scenario keeps its one worker, so that it still shows the fault. It is listed under C82, and the changelog gives the upgrade step.
