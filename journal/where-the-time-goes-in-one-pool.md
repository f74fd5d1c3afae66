# Where the time goes, after the first redesigns

This repeats [the table for 0.7.0](where-the-time-goes.md) on `b4445744`, which has one pool, the native reader, the longer commit beat and routing by KV memory.
The command and the machine are the same: 30,000 jobs a minute on 12 nodes and 600 servers. The two versions ran in turn, three times each. Every job that ended was verified, and none was refused or failed.

**A step takes about 0.91 times the CPU, against a target of 0.45. Jobs take as long as before.** The medians suggest 0.83, but the host disturbed two of the old version's runs, so the last pair is the fair one.

| each run | 0.7.0 | now | limit |
| --- | --- | --- | --- |
| CPU a step, ms | 6.60, 6.44, 5.75 | 5.33, 5.47, 5.21 | 0.55, or 1.0 with the router |
| Cores that the host withheld | 2.17, 1.80, 0.03 | 0.05, 0.27, 0.01 | |
| A chain's mean time, s | 29.5, 28.5, 28.8 | 28.5, 28.5, 28.8 | 16.9 |
| Acknowledgement p50, ms | 67, 58, 37 | 54, 56, 51 | |
| Acknowledgement p99, ms | 357, 163, 73 | 138, 143, 99 | |
| Misses, with the 2.3% of jobs that had not ended | 12.2, 11.6, 11.5% | 12.0, 11.4, 11.8% | |

The limits are counted as in the first table. The figures below are medians of the three new runs.

| seconds | chains: p50 | p90 | p99 | last | machines: p50 | p90 | last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Acknowledgement | 0.054 | 0.079 | 0.14 | 0.28 | 0.057 | 0.058 | 0.058 |
| Until the first request | 0.059 | 0.084 | 0.13 | 0.62 | 0.061 | 0.062 | 0.062 |
| First attempts | 13.3 | 35.4 | 70 | 118 | 3.2 | 3.8 | 5.2 |
| Second attempts | 6.9 | 26.2 | 55 | 89 | 2.8 | 4.8 | 5.9 |
| Between steps | 0.26 | 0.44 | 0.63 | 2.0 | 0.061 | 0.068 | 0.086 |
| Notice | 0.064 | 0.12 | 0.16 | 0.26 | 0.071 | 0.073 | 0.073 |
| **Whole job** | 23.3 | 66 | over 119 | over 130 | | | |

| percent of the time | computing | kernel or sending | waiting for a core | on disk | idle |
| --- | --- | --- | --- | --- | --- |
| The leader | 53 | 11 | 11 | 1.3 | 33 |
| Followers | 22 | 4.6 | 11 | 1.8 | 67 |
| Executors, of which there are 9 or 10, and were 12 | 59 | 11 | 1.5 | 0 | 30 |
| Workers that only answer the API | 11 | 2.3 | 5.8 | 0 | 81 |

The slowest 1% of the chains that ended took 109 s. They had more work: 6.7 steps against 5.4, and 11 s a request against 3.6, on servers of the usual pace. They waited no longer for the scheduler.

## What follows

- **Executors are now about 63% of the CPU, and followers 28%.** Both compute far more than they wait, so they must do less for a step.
- **The longer beat has a price.** Against the undisturbed old run, a gap between steps went from 33 ms to 59, and an acknowledgement from 37 ms to 51. That is 0.3% of a job.
- **The long gaps of the first table were its command's flaw.** With that mended, the longest total between a job's steps was 4.9 s, and not 25.
- **This load hardly shows the reader's gain.** By its own entry, [the reader](native-reader.md) saves a third of a stream's cost alone, but nothing that could be measured here. The next profile should find out why.
- **A follower has no hot spot.** On separate machines, at the same 450 jobs a second for each partition, nodes spent 6% of their samples applying entries, 2% decoding them, 2% opening sealed frames, 16% in the disks' threads and 14% in the loop itself.
  A module in C for links would save about 1% of a step, so none was written. Only followers that keep no archive would save much.
