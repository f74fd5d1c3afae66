# Uneven slow disks, and compaction

[One leader](one-leader.md#slow-disks) left two faults, with five of twelve nodes off and five of the
other seven on slow disks. Every commit then needs every survivor.

## Five writes in a row

With writes of 0.4 to 2.4 s, the first request after the fault took over 10 s in 6 of 24 simulated runs, and the
test had been loosened to count only elections. A trace of each disk showed five writes in a row, each as slow as
the worst of five disks: the one under way, the vote, the term's opening entry, **one request**, and all the other
requests. The first to reach the new leader started a write by itself, and the rest came milliseconds too late for it.

| option | |
| --- | --- |
| Send the opening entry with the request for votes | Unsafe. A voter would hold an entry of a term that nobody won, and could later win with it and overwrite committed ones. |
| Count the old term's acks at the candidate, and skip the wait for the opening entry | Looks safe, and saves a write only if the survivors' logs are equal. It changes the commit rule, so it needs the model. Not built. |
| Serve before the opening entry commits | Looking up a key would have to read the inherited tail. Not built. |
| **An idle, slow disk waits 15% of a quorum's write for more entries** | Chosen. It is a database's commit delay, and has no bearing on safety. |

| runs over 10 s | | mean | worst |
| --- | --- | --- | --- |
| before | 4 of 24 | 8.9 s | 11.5 s |
| gathering | 0 of 100 | 7.5 s | 9.5 s |

The test has its limit of 10 s again, on 24 uneven cases. Four writes remain, so disks that take over 2.4 s each can
still pass it. A lone request on idle, slow disks takes 15% longer.

The change made another test fail, in which the lead must not chase disks that are all slow. The fault was older: the
memory of a quorum's speed faded while the leader's own write was still under way, so its patience shrank to
1.3 s. Our first fix, a longer patience, still failed 3 seeds of 100. A write is now judged by the slowest
that the quorum has been since it began, and none of the 100 fails.

## Compaction

Starting a segment took five syncs in the path of the appends, since the manifest had to record the old segment's final
size before the new one could be used. On slow disks compaction was put off sixteenfold, so the stall came after 16 to
32 minutes, and deleted text stayed in the log for as long.

| option | |
| --- | --- |
| Make the file ahead, and write only the manifest at the switch | Two syncs remain in the path. |
| One file, with holes punched in it | No switch at all, but the file's size grows for ever, and backups and small file systems suffer. |
| Fold the old size into the new segment's mark | Free, but a log that was cut short would then look like a torn tail, and not like damage. |
| **The new segment's first record begins with the old one's size** | Chosen. The file is made and listed by another thread, and the switch needs no sync. |

Putting compaction off was then deleted.

## What real processes showed

Capped disks on separate machines were not to be had. `keelhaul chaos --scenario slow-majority` instead delays each sync of the log
and of the archive's row files by 0.4 to 2.4 s, for 260 s. It does not reach SQLite's syncs, and the delays do not queue behind each
other as on a real disk. Submits stayed under 5 s at p99 in every 10 s after the fail-over, through the compactions. But the simulator had only timed
bare proposals, and the first run failed on other requests:

| | 504s while the majority was sound | stall at the fault |
| --- | --- | --- |
| An append or a feedback waits for the whole log, in case an earlier try is in it, and then for its own record | 37,439 | 12.0 s |
| It waits only for records of its own job | 180 | 7.6 s |
| A repeated append does not wait for its job's running step either | 0, and all 30 checks pass | 7.8 s |

Two waits are four writes, which is past a request's 6 s. A repeat waited just as long, so the clients repeated for ever.
