# What the fixes of 0.5.0 cost

`keelhaul bench cluster today --warmup 35 --measure 15 --drain 20`, on a 32-core AMD EPYC virtual machine that ran nothing else. The two
versions took turns, three runs each. Every ended job was verified, and none was refused or failed. No run had an election.

| | `ecd6cc0` | `e749bb3` |
| --- | --- | --- |
| CPU a step, ms | 3.18, 2.67, 2.80 | 2.98, 2.96, 3.07 |
| Acknowledgement p50, ms | 21.1, 16.2, 17.2 | 18.6, 18.6, 18.5 |
| Acknowledgement p99, ms | 68, 34, 41 | 41, 49, 41 |
| Free-slot gap p99, ms | 75, 37, 45 | 47, 53, 46 |
| Largest node, MiB | 220, 217, 218 | 229, 235, 225 |

The first run of `ecd6cc0` waited 33 s in all for the host's cores, and the others under 2 s. At the medians a step takes 6% more CPU,
which is inside the old version's range; against its two undisturbed runs it is about 10%. The runs are too short to count misses,
and fail-over time was not measured.

## After the second set of fixes

The same command on the same kind of machine, again in turns. No job was refused or failed, no run had an election, and none waited
over 2 s for the host's cores.

| | `ecd6cc0` | `d63f50d` |
| --- | --- | --- |
| CPU a step, ms | 2.97, 2.89, 2.87 | 3.35, 2.99, 3.47 |
| Acknowledgement p50, ms | 18.8, 18.9, 18.4 | 20.4, 19.0, 21.9 |
| Acknowledgement p99, ms | 57, 49, 56 | 60, 53, 66 |
| Free-slot gap p99, ms | 61, 56, 56 | 60, 53, 68 |
| Largest node, MiB | 221, 212, 221 | 231, 234, 224 |

At the medians a step takes 16% more CPU. Over the whole runs, with the simulated servers, the host counted 9% more. Which fixes cost it was not measured.

## After the third set

The same again. No job was refused or failed, and no run had an election. The first run of `ecd6cc0` waited 13 s for the host's cores,
and the last of `0bbcbf6` 6 s.

| | `ecd6cc0` | `0bbcbf6` |
| --- | --- | --- |
| CPU a step, ms | 3.01, 2.73, 2.61 | 3.58, 3.16, 3.78 |
| Acknowledgement p50, ms | 18.6, 16.9, 15.9 | 21.5, 19.7, 22.4 |
| Acknowledgement p99, ms | 56, 42, 30 | 65, 51, 70 |
| Free-slot gap p99, ms | 54, 45, 34 | 69, 59, 69 |
| Largest node, MiB | 219, 219, 217 | 228, 232, 228 |

At the medians a step takes 31% more CPU, and the three pairs give 19, 16 and 45%. With the simulated servers, the host counted 18% more.

Two more comparisons were made before that set, in turns and three times each.

| | `ecd6cc0` | `32207b6` |
| --- | --- | --- |
| `cluster_changes.py kill --drain 1`: a write after 5 of 12 nodes are killed, s | 0.07, 0.07, 0.09 | 0.09, 0.08, 0.13 |
| The same with `pause`, which ran beside it | 0.61, 0.62, 0.64 | 0.58, 0.65, 0.68 |
| `demo --scale 1`, stopped after 345 s: refused or failed, of 149,668 jobs | 0, 0, 0 | 0, 0, 0 |

One run of that demo at `32207b6` went to its end, on a machine with other work. It completed and verified all 137,223 jobs that it
acknowledged. It refused 12,445 more in its last 35 s, which the quiet runs did not. Until then 12.6 to 14.0% of jobs missed.

## After the last set

The first command with `--drain 90`, and then `cluster_changes.py kill --drain 1` beside `pause`, in turns and three times each. No job was refused, failed or lost,
and no run waited over 5 s for the host's cores. The last few fixes came after this commit.

| | `ecd6cc0` | `23786dd` |
| --- | --- | --- |
| CPU a step, ms | 2.87, 2.55, 2.76 | 3.62, 3.05, 3.31 |
| Acknowledgement p50, ms | 17.8, 16.0, 17.2 | 22.0, 18.3, 20.0 |
| Acknowledgement p99, ms | 47, 33, 42 | 65, 42, 56 |
| Free-slot gap p99, ms | 53, 39, 48 | 65, 46, 63 |
| Largest node, MiB | 218, 229, 220 | 229, 234, 232 |
| A write after 5 of 12 nodes are killed, s | 0.09, 0.10, 0.06 | 0.11, 0.13, 0.12 |
| The same after they are paused | 0.62, 0.64, 0.62 | 0.63, 0.68, 0.65 |

At the medians a step takes 20% more CPU, and the three pairs give 26, 19 and 20%. Nothing was made faster since the third set, so its 31% shows how much
these runs vary. With the simulated servers, the host counted 12% more. In one paused run of `23786dd`, 10 of the survivors' 3,031 requests were closed, against 3
in the 5 s before; in the other eleven runs none was.

Misses were compared on the final source, with `keelhaul demo --scale 0.1 --speed 8 --nodes 12 --duration 25 --seed 1`, in turns. Each run completed and verified all its 9,964 jobs.
Two runs of `ecd6cc0` waited 9 and 12 s for the host's cores.

| | `ecd6cc0` | `1640f2f` |
| --- | --- | --- |
| Misses, % | 13.2, 14.0, 14.1 | 13.8, 13.6, 14.4 |
| CPU a step, ms | 3.70, 3.89, 3.98 | 4.64, 4.91, 4.81 |
| Acknowledgement p99, ms | 158, 205, 253 | 233, 206, 222 |
