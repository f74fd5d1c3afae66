# A routing benchmark that can see a loss

## The problem

On independent workloads 0.5.0 missed about a tenth more jobs than 0.3.0, and lost to plain rules in overload and without scores.
Our benchmark said that all was well. It had a dozen worlds that shared one set of mechanics, mostly with good scores. It warmed each
router up for 400 s, ran a twelfth of the pool, and compared with rivals whose tuned results were stored. 0.3.0 was not among them.

## What was built

One command, `keelhaul bench routing`, with a row for each target. A world, its load and its trouble are all drawn from one number.
Every run starts cold. Earlier releases are read from git and run on the same jobs.

| choice | why |
| --- | --- |
| Many worlds with one case and one seed each | The loss was missed for lack of variety. 0.5.0's ratio to 0.3.0 runs from 0.88 to 1.23 in the surge row alone. |
| Five sorts of mechanics | With one sort, the router's own model of the world is nearly true, and nothing tests it. |
| Old routers get twins of each task, in their own types | The earlier adapter passed today's types to old code, which breaks when they change. With twins, 0.5.0 from git gave exactly the figures of the unchanged tree, in all six rows where both ran. |
| Results kept by a hash of the router's source | Only what changed runs again. |
| Rules have fixed settings | They cannot be tuned for each of an endless family, and stored figures went stale. Each world is now held against its own best rule, with hindsight. |

Deleted: the tuner, 26 files of stored settings, the bound, the plots and 21 scripts. They are in `bb4a049`.

## What went wrong on the way

- **The first lasting overload did not last.** It ran for 300 s in every world, and three of ten had usual deadlines of 216 to 504 s.
  Their jobs outwaited it, and hardly any were refused. Such worlds are now sped up to a usual deadline of 60 s. That changed the figure
  of the router being tried, from 0.895 of 0.5.0's misses to 0.853, so it was fixed before any tuning.
- **Some worlds of recorded text have the same flaw, and keep it.** In two of the 30 tuning worlds the run is shorter than a deadline. A rule that
  queues for the strongest model then wins by 5 to 7 points over 0.5.0, only because its backlog drains after the last job. A finite burst is a real workload,
  so they stay and count as losses.
- **A run costs about 3 ms a job**, nearly all in the router, and over 200 s at full scale. So tuning used small pools, and only the published
  figures use full ones.

## On real processes

One node and simulated servers, 100 s of measured jobs, and 40 s more of arrivals. Jobs not done 40 s after that count as missed, on both clocks. The real and virtual runs have different jobs.
The three cases shared five cores with other runs, and the load's own lag was at most 0.01 s at p99. The new router here lacks the last changes to overload: the floor outside the limit on prices, the
gradual exemption of tenants, and the thresholds for a surge. The steady world was picked for a clear gap between 0.3.0 and 0.5.0.

| case | router | real, each turn | virtual, each turn |
| --- | --- | --- | --- |
| `scored:30` | 0.3.0 | 14.2, 15.7, 17.7 | 16.6, 16.9, 17.9 |
| | 0.5.0 | 15.6, 16.5, 18.8 | 18.1, 16.7, 19.2 |
| | new | 15.5, 15.4, 18.4 | 17.1, 16.1, 18.9 |
| `overload:0` | 0.3.0 | 40.9, 48.9, 56.5 | 52.0, 46.4, 49.9 |
| | 0.5.0 | 53.5, 62.4, 58.3 | 54.1, 57.8, 58.8 |
| | new | 37.0, 39.1, 40.2 | 39.2, 40.8, 40.6 |
| `no-scores:0` | 0.3.0 | 16.2, 18.4, 17.7 | 17.2, 18.7, 19.8 |
| | 0.5.0 | 19.2, 20.8, 19.4 | 17.8, 19.5, 20.8 |
| | new | 16.8, 17.8, 16.6 | 15.8, 16.2, 17.9 |

## The part in CI

Twelve tiny worlds take about 50 s of CPU. Two harmless changes of 3 to 5% to a constant moved its three figures by 0.9 to 2.6%, so it allows 7%. 0.5.0's figures fail it with scores and in overload.

## The held-out worlds

They ran twice: at `7b1e2bb`, and at `3c6d013` after fixes that tests asked for. The second is published, but for the labels, which ran only once. The first gave 0.942 with scores,
0.933 in a surge and 0.804 in a lasting overload. Nothing was tuned on them.
At full scale 0.5.0 missed more than 0.3.0 in five worlds of eight, by up to 8%, and a third fewer in one, where 0.3.0 left a model idle. So its mean ratio is 0.975 ± 0.053, and eight
worlds are too few to show a loss of a tenth. The gain without scores on recorded text fell from about 2.5 points on the 20 worlds that it was tuned on to under one.
