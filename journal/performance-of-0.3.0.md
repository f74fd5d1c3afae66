# The figures of release 0.3.0

This was the performance page before leaders and executors were separated. Nothing here was measured on
the present design; [that entry](leaders-and-executors.md) has the comparison.

The peers are in `benchmarks/peers/`, and run with `keelhaul bench cluster --peer`. DBOS ran in its cheapest durable
form: one unreplicated PostgreSQL 15 with fsync on, no queue, and only steps' outputs saved.

## One machine

These are from 32-core AMD EPYC virtual machines with ext4, and a Python 3.11 built without
profile-guided optimisation. Their speed varies by a tenth from minute to minute. The scheduler is that of
commit `2e82482`. Runs are short and start cold. They verified the jobs that had ended, about half in the
first table, and did not wait for the rest. [The journal](cluster-benchmark.md) has every run.

### 30,000 jobs a minute on 12 nodes and 600 servers

`keelhaul bench cluster today --warmup 40 --measure 12 --drain 1`, three times each, in turn.

| | keelhaul | Release 0.2.0 | `first-version` | DBOS, one copy |
| --- | --- | --- | --- | --- |
| CPU a step, ms | 2.44, 2.53, 2.63 | 2.68, 2.42, 2.51 | 2.58, 2.46, 2.66 | 5.81, 6.35, 6.11 |
| Requests a step | 1.29, 1.31, 1.24 | 1.23, 1.26, 1.34 | 1.01 | 1.02 |
| Acknowledgement p50, ms | 13, 14, 14 | 17, 16, 17 | 13, 14, 13 | 8, 10, 9 |
| Acknowledgement p99, ms | 24.2, 28.4, 24.4 | 35, 34, 36 | 23, 23, 23 | 28, 45, 33 |
| Free-slot gap p50, ms | 14, 14, 14 | 16, 15, 16 | 10, 10, 10 | 8, 12, 11 |
| Free-slot gap p99, ms | 24.2, 25.3, 25.8 | 31, 27, 31 | 17, 17, 17 | 52, 85, 58 |
| Step gap p99, ms | 1,745, 1,098, 2,960 | 1,927, 1,218, 78 | 17, 17, 17 | 55, 90, 65 |
| Jobs in flight at the end | 12,500 | 12,500 | 7,200 | 7,900 |
| Memory of a node, MiB | 213 | 224 | 179 | |

One longer run, with `--warmup 150 --measure 40 --drain 90`, verified 94,174 of its 95,306 jobs; the rest
still ran. It took 2.75 ms a step and 264 MiB, with a p99 of 32 ms for acknowledgements and 28 ms for the
free-slot gap, which covered 45% of all gaps.

The router buys right answers with second attempts and a full pool, so its step gaps hold waits for a
slot. `first-version` rarely asks twice, and commits in shorter cycles. Longer cycles save the CPU that
second attempts cost, and add about 4 ms to each step. With nothing saved, plain aiohttp takes 1.3 ms a step,
and sglang-router 1.1 ms without its driver (one run each, on an earlier machine).

### Targets

Rows that name a scenario are one run each, unless they give several figures.

| Target | Measured | |
| --- | --- | --- |
| At most half of DBOS's CPU | 0.42, 0.40 and 0.43 times by round | met |
| Acknowledgement p99 of 25 ms | above | on 12 nodes, met in 2 runs of 4; met on 1, 3 and 5, by medians |
| Step gap p99 of 25 ms, given a free slot | above | on 12 nodes, met in 1 run of 4; met on 1, 3 and 5, by medians |
| 8 workers carry 6 times what 1 does | 2,209 against 262 jobs a second, which is 8.4 times (`workers-8`, `workers-1`). Against the best run of one worker, 340, it is 6.5. | met |
| At 10 times capacity, busy replies with a p99 of 25 ms | p50 186 ms and p99 509 ms at 7,143 offers a second, where the 12 workers' cores are full (`overload --measure 40`). With cores to spare, p50 6 ms and p99 14 ms (`--scale 0.1 --nodes 3 --measure 15`). | missed at full scale |
| Admitted jobs unharmed by that, and no elections | None failed and no shard moved. 93% were on time, against 98% in a calm run. | 5 points short |
| 50,000 waiters told within 100 ms at p99 | With 52,000: 48 and 44 ms from the last token, which includes the commit (`waiters`). With 95,000 it was 680 to 910 ms, and shards moved. | met |
| Memory under 500 MiB, and flat to 5 million jobs | 150 MiB at 100,000 jobs and 162 MiB at 5 million, mostly for key filters, which stop at 32 MiB a worker. In the overload above it was 601 MiB. | under 500; up 8% |
| Ready within 10 s of a restart with 5 million | 1.9 to 2.4 s in nine kills | met |
| An old job read in 10 ms | p99 of 2.6 to 4.7 ms; the slowest of 1,800 took 5.1 ms | met |
| Idle under half a core | 0.48, 0.48 and 0.37 cores (`idle`) | met |

The three rows on kept jobs are from `benchmarks/storage/many_retained.py` on `d495946`, three times at each
size: 3 nodes of 2 workers on 3 cores, after 30 s at 40 jobs a second, with the page cache dropped before each
restart. Their archives were filled beforehand with copies of one 0.7 KB job.

### Other traffic and sizes

Medians of three runs on another such machine, with `--scale 0.5 --speed 2 --warmup 13 --measure 8 --drain 1`,
which keeps the rate and halves the jobs in flight.

| Scenario | Jobs a second | CPU a step, ms | Acknowledgement p50, p99, ms | Free-slot gap p50, p99, ms |
| --- | --- | --- | --- | --- |
| `one-tenant` | 500 | 2.8 | 16, 37 | 16, 35 |
| `events` | 500 | 3.1 | 18, 54 | 17, 50 |
| `token-chunks` | 500 | 3.9 | 21, 69 | 78, 451 |
| `big-inputs` (100 KB) | 100 | 7.3 | 16, 25 | 16, 26 |
| `long-jobs` (32 steps; most had not got far) | 71 | 4.1 | 15, 38 | 16, 26 |
| `nodes-1` | 100 | 1.4 | 5, 13 | 3, 13 |
| `nodes-3` | 100 | 2.4 | 8, 15 | 6, 13 |
| `nodes-5` | 100 | 3.6 | 10, 20 | 9, 16 |

The limit is a worker's one core. Twelve nodes of one worker fill theirs at 1,571 jobs a second, and at 1,714
the acknowledgement's p99 passes 250 ms (`limit`, on servers ten times as fast). Replication costs about the
same each second at any load, so a step costs more where there are fewer. A chunk for every token over https
costs four to five times as much to read as over http: give such nodes a second worker.

### Sizing

For each node, with jobs like these. Cores, memory and traffic are measured, on this page. Disk is
worked out from the [measured](../benchmarks/README.md#storage) 2.6 KB for each kept job on every node. Leave twice the cores, for bursts and
for taking over from lost nodes. At 30,000, seven nodes of one worker have little to spare, so the default
there is two workers where a node has the cores.

| Jobs a minute | Nodes, workers | Cores | Memory | Network | Disk for a day's retention |
| --- | --- | --- | --- | --- | --- |
| 6,000 | 3, 1 | 0.4 | 110 MiB | under 8 MB/s | 22 GB |
| 30,000 | 12, 2 | 0.6 | 380 MiB | 11 MB/s | 110 GB |
| 300,000 | 12, 8 | 4.1 | 2.6 GiB | 96 MB/s | 1.1 TB |

## Separate machines

Twelve nodes of 8 cores admit 99.99% of 300,000 jobs a minute for ten minutes, and lose no job when five
machines fail at that peak. The miss rate is half a point above that of the base load, where the target is
at most 1. **They have little room to spare, and miss both latency targets of 50 ms at p99, five- and sixfold.**

Each figure is from one run on virtual machines with 4 GiB a core. Their network is a tunnel that runs on
the machines' own cores, and speeds vary between such machines by up to a factor of 2. **Over the two full runs,
on different machines and two scheduler commits apart, the miss rate was 12.5 to 14.0% and the acknowledgement
p99 250 to 480 ms**, so only this one met the target for misses. [The journal](ten-times.md) has every run.

The two loads ran at the same time on their own machines, from a cold start, on commit `4bec823`. Retention
was 100 s, and was raised before the fault. A busy reply counts as a miss.

| The first 590 s | Base load | Ten times |
| --- | --- | --- |
| Jobs a minute; servers | 30,000; 600 | 300,000; 6,000 |
| Nodes | 12, of 4 cores and 2 workers | 12, of 8 cores and 8 workers |
| A fixed Python loop on them: the median node; the slowest | 3.7 ms; 6.5 ms | 3.7 ms; 4.0 ms |
| Jobs offered; busy replies | 295,568; 0 | 2,950,314; 183 |
| Miss rate | 12.0% | 12.5% |
| Acknowledgement p50, p99, slowest | 16 ms, 29 ms, 0.4 s | 62 ms, 250 ms, 1.4 s |
| Step gap with a free slot, p50, p90, p99 | 17 ms, 23 ms, 29 ms | 44 ms, 76 ms, 307 ms |
| Shards that changed owner | 0 | 3, each back within 4 s |
| Cores of the median node: keelhaul; the whole machine | 0.6; 1.2 | 4.1; 5.7 |
| Memory of the largest node | 376 MiB | 2,685 MiB |
| Disk of the median node: writes; space | 12 MB/s; 0.6 GB | 95 MB/s; 5.0 GB |
| Network of the median node, in and out together | 11 MB/s | 96 MB/s |

At ten times the limit is the nodes' machines, with their tunnels. It is not the generator or the servers:

| Ten times, the worst machine of each kind | Busiest process, cores | Longest wait for a core | Tunnel, cores (one is full) | Packets resent |
| --- | --- | --- | --- | --- |
| 12 of nodes | 0.59 | 30% of the time | 0.88 | 0.05% |
| 16 of servers, 4 cores each | 0.34 | 18% | 0.61 | 0.05% |
| 6 of the generator, 4 cores each; offers were 1.6 ms late at p99 | 0.19 | 2% | 0.18 | 0.00% |

**Five machines lost at ten times.** At 598 s of the same run, five machines were cut off and lost power,
and the load went on for two minutes.

| | |
| --- | --- |
| Acknowledged jobs, in the whole run | Of 3,559,980, none was lost, wrong or failed: 3,559,746 completed and were verified. The other 234 had not ended six minutes after the last offer, nor had a similar share at the base load. |
| The 40 lost shards | Had owners within 1.3 s, and did not move again. |
| Single requests to the other seven nodes | All 3,274 probes were answered, the slowest in 1.6 s. By their own counters, those nodes sent no `unavailable` or `outcome_unknown` to any client. |
| Load | They answered busy to 6.5%, and the miss rate was 19.8%. Their tunnels were full. |
| Acknowledgement p50, p99, slowest | 0.4 s, 1.5 s and 8.3 s, with retries. The generator also sends to the lost machines until it notices. |

**Three sites** of 4 nodes each, at the base load, on commit `05d24ca`. Only traffic between nodes was
delayed, and no shard changed owner.

| Round trip | Acknowledgement p50, p99 | Step gap with a free slot, p50, p99 | Miss rate | Of that, still running at the stop |
| --- | --- | --- | --- | --- |
| 2 ms, for 90 s | 19 ms, 29 ms | 18 ms, 29 ms | 12.0% | 0.2 points |
| then 30 ms, for 100 s | 72 ms, 84 ms | 45 ms, 56 ms | 12.7% | 1.3 points |

The scripts are in `benchmarks/separate-machines/`:

```sh
python write_config.py ten.toml 6000 100 a1,a2,...,a12 b1,b2,...,b16   # copy it to every machine
python watch.py /data > watch.jsonl &                                   # on every machine
keelhaul sim --servers 6000 --servers-per-process 94 --port 9000 --record records \
  --host b1 ... --host b16 --part 0 > pool.log                          # on b1; and so on
keelhaul node --config ten.toml --name n0 --data /data/node 2> node.log # on a1; and so on
python offer.py ten.toml 833.34 720 SEED 0 load.npz                     # on 6 more, a seed each
python probe.py ten.toml 125 > probe.jsonl                              # on one, before the fault
python sample_records.py records sample.gz                              # afterwards, on b1 to b16
python summarize.py load 0,590,600,720 results/*                        # a folder for each machine
```

Step gaps are from one job in 64, and only where one machine's clock saw both ends.
