# Keeping the check of every promise in the project

**The problem.** `keelhaul chaos` recorded digests of plain jobs. Chats, tools, templates, formats, reports, trials, moves to new machines
and restores were checked under faults only by a separate recorder, which lay outside the project. It had not followed the
last release, and its notes admitted three faults of its own.

**What only that recorder checked.** Whole outputs against the servers' replies, prompts and options, formats, appends, chats, drafts, hang-ups,
waits, filters of lists, the feed's promptness, reports, trials, tenants' shares, background jobs' slots, restarted steps, leaks in replies and logs,
deleted text on disks, refused changes of nodes, and warnings.

| option | verdict |
| --- | --- |
| Add those checks to the old record | It has one marker and one key for each job, fixed nodes, no text, and no way to say that a recovery may undo a span. Nearly every check and client would change. |
| Move the old scenarios onto the new record | A light run of 870 jobs makes 11 MB, and lists and reports are checked in quadratic time. The full-scale runs have 300,000 jobs, and can be recorded on several machines. |
| Keep both loads under one command | Chosen. Neither of the others was built. |

**What that costs.** The promised times and the HTTP session are written once. About twenty core checks (lost jobs, keys, reads that go back and so on)
still exist once for each record, and so do kills, cuts and disk faults. Merging the two stages is the cheaper half, and is still to do.

**The recorder's own faults.**

- A kill overwrote the time at which a removed node began to stop, so the documented race at an exit was reported. A life now has both times.
- After a restore, a report was allowed no label of a job that nobody saw, and only one such job for each key. Both now follow the calls that were sent.
- One plan expected a machine that a restore had left out to rejoin. It now runs on beside a recovered cluster, which must ignore it.

**New checks** are P68 to P76 in `benchmarks/promises.md`. The mock servers also evict requests, empty or break a call's arguments, break a `pattern`, and
think aloud with no setting. Clusters form with `init`, and never with `KEELHAUL_THROWAWAY`.

**That each check can fail** is shown by spoiling a real record. A saved record would make that quick, but takes 870 KB even compressed, and goes stale. So one
heavy test makes a new one. Six spoilers need long plans of their own, and run only with `KEELHAUL_STORIES`.

Its small probes of origins, TLS, cursors, alerts and upgrades were left out, since ordinary tests cover those. The one with `strace` is now a test.

## Reaching sealed segments

A plan lasts about 90 s, a segment is sealed after 300 s, and a quiet log is compacted after 120 s. So no plan ever met a sealed index, a directory or a roll-up.

| option | verdict |
| --- | --- |
| Plans of 20 minutes | Four seals a node, which a fault would almost never strike. Not built. |
| Seal a stopped node's folder | It tests reading, but no kill during a seal. Ordinary tests do this. |
| A setting | Users have no need of it. |
| Shorten five constants through `sitecustomize` | Chosen. A test fails if one of them is renamed. |

Its first run with a short retention found W117. The new check of timings (P78) found that an ended open job's timing changed at a restart.

**The new checks' own faults.** The first check of quotas left out every request near a fault, and so could not fail in its own plan; its spoiler showed that. The check of
judges took every step of a live workflow for a stream, though only the last is one. After a restore, a report was not allowed to count a job whose whole life the restore had hidden
from the record, if a later job of its key was seen.

**Crowded cores make a run useless for promises of time.** With three to five runs on three cores, the recorder itself stalled for up to 81 s of a run, and nodes gave `busy` and 504.
The checks of safety still mean something there. Allow about three cores a plan.

## Promises that had no check under faults

A last reading of the manual against the checks found three gaps.

| gap | now |
| --- | --- |
| No story sent `Keelhaul-Deadline`, and no plan with an overload had sessions, whose calls are admitted by other rules. | The plan `overloaded-sessions`, and the check `session_deadlines` |
| The plans with 12 nodes struck one node as often as five, mostly for under the 10 s in which refusals are allowed, and had only some features. | The plan `five-down` |
| Only a browser test ever got a 304, and none showed that a changed job gets a 200. | An ordinary test |

None of them found a fault in the product. Still left to ordinary tests and benchmarks are plans of a pool, `adopt-bucket` and `mend-bucket`, upgrades,
callers on a peer port without the secret, which sessions an overload refuses, and how routing copes with the longest outputs.
