# What the first fixes after 0.6.0 cost the main job

**The question.** The fixes put a check before every request, froze each attempt's inputs, and changed admission. Any of these could
have slowed the main job.

**Method.** `keelhaul bench cluster real --warmup 25 --measure 25 --drain 45`, on a 32-core AMD EPYC machine that ran nothing else.
0.6.0 and 93b22fe6 ran in turn, three times each. The host took CPU from the first run of 0.6.0 and the last of the fixed code.

| | 0.6.0 | fixed |
| --- | --- | --- |
| CPU a step, ms | 6.51, 6.00, 5.95 | 6.26, 5.99, 6.18 |
| Acknowledgement p50, ms | 48, 38, 36 | 38, 33, 40 |
| Acknowledgement p99, ms | 133, 89, 73 | 100, 71, 101 |
| Failed jobs | 0, 0, 0 | 0, 0, 0 |

Each median of the fixed code lies within 0.6.0's range. The short drain left about 1,900 jobs running in every run, so these runs
give no miss rate or job time. They use no bucket, so the reading back of uploads is not in them.

On a virtual clock, `keelhaul bench routing @f6b6b4c1 ours --alone --rows scored,surge,overload --worlds 0-3 --family tuning` gave
the same misses for both, in one run: 19.3%, 30.6% and 42.8%.

## With the fixes of overload

The same method on 9dd404c1, with 20 s each of warm-up and measuring. The host took CPU from the first run of 0.6.0.

| | 0.6.0 | fixed |
| --- | --- | --- |
| CPU a step, ms | 7.42, 6.72, 6.44 | 7.00, 7.05, 6.84 |
| Acknowledgement p99, ms | 140, 87, 78 | 88, 80, 80 |
| Failed or refused jobs | 0, 0, 0 | 0, 0, 0 |

In the two undisturbed pairs a step cost 5 and 6% more CPU. The mock servers, which had not changed, differed by up to 7% in those pairs, so this may be noise.

## With the fixes of stops, slots and alerts

The same again, on 03cb3163. The host took much CPU from the second pair, and little from the third.

| | 0.6.0 | fixed |
| --- | --- | --- |
| CPU a step, ms | 6.65, 7.27, 6.28 | 6.87, 7.24, 6.62 |
| Acknowledgement p99, ms | 96, 192, 72 | 110, 472, 76 |
| CPU that the host withheld, s | 19, 179, 2 | 68, 317, 0 |
| Failed or refused jobs | 0, 0, 0 | 0, 0, 0 |

In the quiet pair a step again cost 5% more, and this time the mock servers did not differ. So that much is probably real.
