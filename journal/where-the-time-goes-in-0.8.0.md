# Where the time goes in 0.8.0

This repeats [the table for 0.7.0](where-the-time-goes.md) on `0aefbc15`, which has [the cheaper step](cheaper-steps.md) and the new bids. [A later entry](speed-of-0.8.0.md) has the release's own figures.

- **A step takes 0.85 times 0.7.0's CPU, against a target of 0.45.** That is five times the limit that includes the router.
- **A chain takes 3 to 5% longer than on 0.7.0,** in each of three pairs, and misses did not fall. The target was no worse.
- **An acknowledgement takes 1.5 times as long at the median,** on a quiet host. Its p99 exceeded the target of 150 ms in one run of three.

## How it was measured

```sh
keelhaul bench cluster real --breakdown --rate 500 --warmup 35 --measure 30 --drain 100 \
    --system old=../old/.venv/bin/keelhaul
```

That offers 30,000 jobs a minute to 12 nodes and 600 simulated servers, with no runners. The two versions ran in turn, three times each, with one seed and Python 3.11, on a 32-core AMD EPYC virtual machine that ran nothing else.
Both had the same clients and servers. A short script called the command's functions, so that each run gave both the breakdown and the figures that the command prints without `--breakdown`.

Each run verified about 32,100 jobs, which were all that ended. None was refused or failed, and no leader changed. Of the 15,163 measured jobs, 328 to 353 were still running at the end, so the tail is cut off as in the first table.

## Time taken, beside the limit

The host took over a core from 0.7.0's first two runs, so **only the third pair compares latencies fairly.** Its ratio of CPU is 0.86.

| each run | 0.7.0 | `0aefbc15` | limit or target |
| --- | --- | --- | --- |
| Cores that the host withheld | 1.73, 1.01, 0.02 | 0.22, 0.10, 0.01 | |
| **CPU a step, ms** | 6.24, 6.72, 5.94 | **5.31, 5.39, 5.13** | 0.55, or 1.0 with the router |
| **A finished chain's mean time, s** | 28.6, 28.8, 28.7 | **29.9, 30.1, 29.6** | 17.3 |
| Missed, percent, with the unfinished jobs | 12.0, 11.7, 11.3 | 11.7, 11.7, 11.7 | no worse |
| Acknowledgement p50, ms | 64, 62, 40 | 63, 64, 60 | |
| Acknowledgement p99, ms | 453, 163, 95 | 149, 162, 125 | at most 150 |
| A chat's first token, added, p50, ms | 15, 13, 7 | 14, 14, 13 | at most 20 |
| The same at p99 | 183, 57, 41 | 58, 63, 52 | |
| A chat's longest pause, p50, ms | 109, 117, 114 | 114, 115, 115 | at most 110 |
| The gap between steps, p50, ms | 62, 58, 42 | 91, 92, 87 | |
| The same at p99 | 499, 147, 109 | 318, 339, 208 | |
| From a job's last token to its client, p50, ms | 74, 71, 58 | 116, 117, 115 | |
| Requests a step | 1.41, 1.51, 1.48 | 1.48, 1.49, 1.54 | |
| The large model's slots in use, percent | 92, 92, 95 | 98, 98, 98 | |
| The largest node's memory, MiB | 494, 490, 506 | 537, 529, 543 | |

The limits are counted [as in the first table](where-the-time-goes.md#time-taken-beside-the-limit). A chain's limit is the sum of its steps' quickest whole answers, so a chain takes 1.7 times its limit. The limit of CPU was not measured again.
[An earlier commit](cheaper-steps.md#against-070-with-acknowledgements-and-misses) took 4.86 ms, or 0.83 times 0.7.0's, but over 12 s and not 30.

All the figures below are medians of the three runs of `0aefbc15`, unless they say otherwise.

## Phases

A machine stands for the mean time that the phase took on it. The machines are the servers for attempts and gaps, and the 12 nodes for the other rows.

| seconds | chains: mean | p50 | p90 | p99 | last | the worst run's last | machines: p50 | p90 | last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Acknowledgement | | 0.063 | 0.10 | 0.15 | 0.23 | 0.38 | 0.069 | 0.070 | 0.071 |
| Until the first request | 0.073 | 0.070 | 0.11 | 0.15 | 0.28 | 0.68 | 0.073 | 0.075 | 0.076 |
| First attempts | 18.0 | 14.1 | 36.0 | 70 | 123 | 125 | 3.3 | 3.9 | 5.1 |
| Second attempts | 11.6 | 7.7 | 28.0 | 57 | 92 | 93 | 2.9 | 4.8 | 6.3 |
| Between steps, with any wait for a slot | 0.35 | 0.31 | 0.57 | 1.1 | 6.7 | 8.0 | 0.075 | 0.087 | 0.16 |
| Notice | 0.073 | 0.064 | 0.13 | 0.17 | 0.22 | 0.28 | 0.076 | 0.077 | 0.078 |
| **Whole job** | 29.9 | **24.9** | **68.8** | **over 119** | **over 130** | | | | |
| Its limit | 17.3 | 13.3 | 34.9 | 70 | 123 | 125 | | | |
| A live chat's first text | | 0.45 | 1.3 | 1.7 | 1.9 | 2.0 | | | |

The long tail, from p90 to the last job, is over 61 s, and nearly all of it is attempts. No node lags.

In the third pair a chain took 0.9 s longer than on 0.7.0. Second attempts make up 0.7 s of that, and the scheduler's own gaps grew from 0.24 to 0.47 s. In the first two pairs, first attempts also took longer.
The new router sends about a fifth more requests to the large model, and keeps that model full. That may be the cause, but no run tested it. At [`b4445744`](where-the-time-goes-in-one-pool.md), chains still took as long as on 0.7.0.

## What the processes did

These are percentages of the 30 s under full load, [measured as before](where-the-time-goes.md#what-the-processes-did). Threads run side by side, so a row can add up to more than 100.

| | computing | kernel or sending | waiting for a core | on disk | idle | CPU of the processes: p50; p90; busiest |
| --- | --- | --- | --- | --- | --- | --- |
| The leader | 62 | 11 | 12 | 1.4 | 24 | 73 |
| Followers, 11 | 23 | 5 | 11 | 2.3 | 65 | 27; 28; 29 |
| Executors, 8 or 9 | 59 | 10 | 2 | 0.1 | 30 | 71; 73; 74 |
| Workers that only answer the API, 3 or 4 | 11 | 2 | 5 | 0.1 | 82 | 13; 13; 13 |

In two runs, three of the followers had also run steps. They used no more CPU than the others, and are left out of that row.

In the third pair, the nodes used 9.8 cores against 0.7.0's 11.6. Executors fell from 7.1 cores to 5.7, and followers from 3.5 to 2.8. **The leader is no cheaper:** it used 0.69 of a core against 0.72.

## Why the slowest were slowest

| means | all chains | the slowest 1% that ended | so it was |
| --- | --- | --- | --- |
| Whole time; limit | 29.9; 17.3 s | 110; 60 s | |
| Steps; requests | 5.4; 8.2 | 6.7; 11.5 | more work |
| One request | 3.7 s | 10.9 s | more work |
| Other jobs' requests on the same servers, against their model's mean | 1.00 | 1.00 | not a slower machine |
| Requests that were cut off | 0.3% | 0.1% | not a fault |
| Until the first request, between steps, and notice | 0.50 s | 0.33 s | not waiting for the scheduler |
| Waiting for a second attempt to be sent | 0.15 s | 0.11 s | not waiting for a slot |

## What stands in the way

- **CPU.** The processes compute, and hardly wait for a disk or a core. Executors have 58% of the CPU, and [their profile is flat](cheaper-steps.md#what-stands-in-the-way). Followers have 29%, since 11 of them apply every entry.
- **Job time.** Second attempts take 39% of a chain's time, and the scheduler's gaps 1.7%. So only the router can win back most of the 4%.
