# Our own log, or etcd

## The problem

A job must reach 7 of 12 disks before it is acknowledged. A replication protocol of our own is a risk,
and etcd is the one well-kept store that will run with 12 voting members. If it were better overall,
we should use it.

## Speed and cost

`benchmarks/etcd/speed.py` at commit 42d7c25, when every node led a shard. Twelve writer processes offer the records of 4 KB jobs, six records to a
job, as Poisson arrivals for 20 s. Latency runs from a record's arrival until its writer knows that
it is committed, so it includes batching.

- **Log:** each writer is also a member, running the production replica, peer links, group commit and
  archive.
- **etcd** 3.4.16, the newest that we could install, with `GOMAXPROCS=2` and an 8 GiB quota.
  Each writer sends one put every 7.2 ms, the log's own pace, straight to the leader through aetcd.
  The writers read and watch nothing, and nothing is indexed by key, listed or expired. All of that
  favours etcd. Its version, and a Python client, do not.

All on one shared 32-core VM and one disk, with a load average of 30 to 60 from other work, at commit
3ef4450. Runs alternated, and every record was committed in each.

| jobs a second | | p50, ms | p99, ms | cores in all | of which etcd itself | largest member, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 500 | log | 14.4, 15.5, 10.1 | 46, 34, 23 | 4.0, 3.8, 4.6 | | 108 |
| 500 | etcd | 31.1, 15.8, 15.9 | 203, 57, 44 | 5.9, 8.0, 8.7 | 3.8, 5.8, 6.3 | 291 |
| 1,500 | log | 9.8, 12.3, 15.3 | 40, 38, 42 | 5.7, 5.8, 5.3 | | 220 |
| 1,500 | etcd | 31.7, 31.8, 23.2 | 133, 112, 71 | 8.0, 7.3, 8.4 | 5.3, 4.8, 5.7 | 425 |

The log is ahead, but by less than the first prototypes suggested, which had it at 3.5 ms. Its cost
is mostly per cycle and not per record: three times the load took 1.35 times the CPU.

## Old disks

`benchmarks/etcd/old_disk.py`, three runs of each case, against whole keelhaul nodes through the API.
Five members go down. The other seven confirm 20 writes, and then everything stops. One or two of those
seven get an old copy of their disk. Seven members start, the five and two of the others, and later the
remaining five.

| old disks | etcd | keelhaul |
| --- | --- | --- |
| 1 | loses nothing | loses nothing |
| 2, copied before the five went down | Serves with seven, and all 20 are gone. With twelve they stayed gone twice, and once it gave no answer. | Waits with seven, then serves all 20. |
| 2, copied after the five went down | Serves with seven, and all 20 are gone for good. | Serves with seven, and all 20 are gone. With twelve they came back once; in the two later runs they did not, and five or six nodes stopped. |

We had expected one old disk to break etcd. It does not: two majorities of 12 share two members. The
second case is the usual one, a restore from last night's backup, and keelhaul catches it because
the five remember having seen those disks get further. In the third, no running member holds any sign
that more happened, so no protocol that serves with seven can tell. Those copies were made with `cp`.
A folder from `keelhaul restore` is marked as old, and does not count towards the seven.

## The choice

Our own log. It was faster and cheaper in every pair of runs, and it survives the likely old-disk
fault. The deciding facts are the same as before the benchmark, though: today's 2 MB/s fills etcd's
advised 8 GiB in about 70 minutes, so ended jobs would need a second replicated store, and etcd cannot
be installed with the package. What etcd has and we lack is years of use by others.
