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
