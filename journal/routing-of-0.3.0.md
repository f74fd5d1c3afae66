# The routing results of 0.3.0

These were measured on the first held-out worlds, which have since become tuning worlds.

## Targets

Four held-out worlds and one replay, three seeds, router `2e82482`. The bound and the real cluster
were run with release 0.2.0, whose own median was 0.72. Lists are in the order atrium,
bazaar, cellar, dockyard, replay. A run measures at least 660 jobs and usually 2,500 or more, so
differences under about one point are noise. Only the real cluster and the router's own cost
depend on the hardware.

| Target | Measured | | Release 0.1.0 |
| --- | --- | --- | --- |
| Half the best rival's misses, where the bound manages that | 0 of 42 cases. Their median is 0.63 and the best 0.52. | missed | 0 of 42; median 0.72 |
| At least half the way from that rival to the bound | 33 of 65 cases | missed | 21 |
| Never worse than that rival by over 1 point | 63 of 65 cases; the worst is 1.8 points | missed | 59; 11.8 points |
| The longest tenth miss no more than under that rival | 52 of 65 cases | missed | 39 |
| Job time against Chimera at equal shares right and completed: mean 0.6, p99 0.5 | 0.57 and 0.50 in cellar, the only world where Chimera is as often right | partly | not run |
| 3 times overload: as many hits a second as in steady load | 2.1 to 3.1 times those at 95% load, counted by arrival | met | 1.6 to 2.3 |
| 95% of jobs admitted in the overload on time | 98.0, 97.0, 95.4, 97.4, 91.1% | 4 of 5 | 4 of 5 |
| Back to normal within 15 s | +6.8, +4.1, +9.3, +5.3, +12.4 points, 15 to 30 s after | missed | +2.1, +12.9, +5.6, +3.0, +3.9 |
| One tenant bursts: others miss at most 2 points more | +0.5, +1.2, +0.6, +0.1, +2.0 | met, barely | 5 of 5 |
| Herding: 12 nodes within 1 point of one all-seeing node | −0.2, −0.5, −0.2, −0.2 at 70% load; the replay was not run | met | not run |
| No server past its slots | None in any run | met | |
| Small pool: mean job time within 5% of one shared queue | Equal (30.7 s), as such a pool gets a single cell. Three independent routers take 41.1 s. | met by design | |
| Lengths double: large models stay unjammed | At most 1.3 steps running or waiting for each slot | met | met |
| Within 30 s, 2 points from a router that knew | +0.5, −0.6, 0.0, −0.2, −0.2. That router's pool had been busy for longer. | met | met |
| Cold start: within 2 points of warm after 60 s | −0.5, +0.5, 0.0, −0.4, +0.1. A cold pool also starts empty. | met | met |
| Learning survives a restart | Every warm run starts from another router's saved state | met | met |
| The real cluster within 2 points of the virtual clock | Within 0.3 at full scale, but 3.6 in the overload. See below. | partly | |

## Miss rates

Each cell is **ours / best rival / bound**, in percent. Bold marks a loss of over a point. The letter
names the rival: Q shortest queue, F fixed split, T threshold, C cascade, CJ and CS Chimera by job and
by step, V the first version's rule.

| Case | atrium | bazaar | cellar | dockyard | replay |
| --- | --- | --- | --- | --- | --- |
| `steady-30` | 16.2 / 18.3 C / 9.2 | 6.0 / 10.5 C / 4.1 | 15.2 / 15.7 F / 12.5 | 10.6 / 15.9 F / 6.6 | 9.5 / 14.5 C / 4.9 |
| `steady-50` | 17.6 / 20.9 C / 10.1 | 7.3 / 12.5 C / 4.7 | 16.9 / 17.7 F / 13.6 | 12.4 / 17.0 C / 7.2 | 8.9 / 14.9 C / 5.8 |
| `steady-70` | 19.8 / 21.9 C / 10.7 | 8.7 / 15.2 C / 5.5 | 20.2 / 22.0 F / 15.0 | 13.5 / 17.7 C / 7.9 | 9.0 / 15.2 C / 6.0 |
| `steady-85` | 21.3 / 28.3 C / 12.8 | 11.1 / 18.9 C / 6.2 | 21.5 / 23.2 V / 16.1 | 14.6 / 18.5 C / 8.7 | 10.1 / 17.3 C / 7.2 |
| `steady-95` | 21.5 / 34.1 C / 13.4 | 11.3 / 20.7 CS / 6.1 | 22.4 / 23.5 V / 16.8 | 14.8 / 23.2 C / 9.1 | 10.8 / 20.5 C / 8.6 |
| `burst` | 26.1 / 40.3 C / 18.3 | 16.5 / 25.6 T / 7.8 | 26.3 / 26.8 CS / 20.5 | 16.8 / 26.5 V / 10.6 | 15.6 / 22.7 C / 8.6 |
| `drift` | 27.8 / 32.2 C / 17.5 | 11.2 / 20.5 C / 8.3 | 21.6 / 25.3 V / 15.7 | 17.6 / 22.7 C / 11.2 | 19.9 / 26.0 C / 14.0 |
| `overload` | 40.1 / 49.1 V / 32.6 | 13.9 / 26.6 T / 9.3 | 28.6 / 31.8 Q / 24.0 | 19.3 / 27.4 C / 17.8 | **36.6** / 35.4 F / 30.8 |
| `slow` | 21.9 / 27.9 C / 15.3 | 10.7 / 17.5 C / 6.6 | 21.1 / 23.0 V / 15.6 | 14.7 / 18.7 C / 9.4 | 10.6 / 18.1 C / 8.2 |
| `worse` | 25.6 / 34.0 C / 15.7 | 10.7 / 19.6 C / 6.4 | **29.1** / 27.3 F / 19.7 | 23.6 / 24.7 C / 18.4 | 12.4 / 19.4 C / 8.1 |
| `lost` | 22.7 / 36.7 C / 14.5 | 11.9 / 21.3 CS / 8.1 | 23.5 / 24.2 V / 18.0 | 15.9 / 25.4 CJ / 11.1 | 11.6 / 20.6 C / 8.6 |
| `cold` | 18.8 / 21.0 C / 10.8 | 9.5 / 13.6 C / 4.9 | 20.0 / 21.3 F / 14.9 | 13.3 / 17.3 C / 7.5 | 9.9 / 15.1 C / 5.6 |
| `labelled` | 19.8 / 21.9 C / 10.7 | 8.7 / 15.2 C / 5.5 | 20.5 / 22.0 F / 15.0 | 13.6 / 17.7 C / 7.9 | 9.0 / 15.2 C / 6.0 |

![Miss rate by load](plots/load.png)

- **Without scores it gains little.** In cellar it is at 0.94 times the best rival. When a model there
  gets worse, it loses to a split that was tuned for that very case.
- **It queues a surge, and so recovers late.** The backlog is served for as long as deadlines allow.
  In the replay it also refuses a quarter of the jobs, and a rival that refuses none does better.
- **Labels on 2% of jobs change nothing** within a run of this length.

Why our jobs miss at 70% load, in percent. None is refused. Sizes are the shortest half, the next 40%
and the longest tenth.

| World | Wrong | Late | Right, by size | Longest tenth missed, ours / rival | Tries a step |
| --- | --- | --- | --- | --- | --- |
| atrium | 19.6 | 0.2 | 87 / 77 / 60 | 41 / 38 | 1.22 |
| bazaar | 7.0 | 1.7 | 98 / 91 / 67 | 40 / 54 | 1.35 |
| cellar | 19.5 | 0.7 | 91 / 74 / 51 | 50 / 52 | 1.00 |
| dockyard | 12.9 | 0.6 | 92 / 85 / 72 | 31 / 30 | 1.17 |
| replay | 5.9 | 3.1 | 96 / 93 / 85 | 37 / 52 | 1.34 |

### Job times against Chimera

The router spends a job's spare time on being right, so it is not the quickest.
`benchmarks/routing/equal_quality.py` tries 14 settings of Chimera at 70% load, and shows the quickest
that is right within half a point as often as ours, or else the one most often right. Both completed
every job. Chimera's long times come from overfilling the strong models.

| World | Right, ours / Chimera | Mean s | p99 s |
| --- | --- | --- | --- |
| atrium | 80.3 / 76.6% | 22 / 101 | 165 / 434 |
| bazaar | 92.1 / 80.5% | 32 / 17 | 162 / 109 |
| cellar | 79.9 / 79.6% | 17 / 29 | 73 / 147 |
| dockyard | 86.9 / 82.3% | 24 / 149 | 122 / 360 |

### The real cluster

`benchmarks/routing/real_cluster.py atrium SCALE` tells one story twice, from a cold start: to real nodes,
servers and clients, and to as many cells on the virtual clock. Each cell is **real / virtual** misses
in percent, from one run on 20 shared cores. No job was lost. Both stop 130 s after the last arrival and
count what is unfinished as missed, which was up to 3% of a period's real jobs.

| Period | 12 nodes, 600 servers | 3 nodes, 150 servers |
| --- | --- | --- |
| 70% load | 18.6 / 18.8 | 19.0 / 19.1 |
| 3 times capacity for 50 s | 50.2 / 46.6 | 47.3 / 46.9 |
| 15 to 60 s after that | 23.4 / 23.5 | 25.4 / 24.7 |
| 95% load, a third of the large servers lost | 22.1 / 22.4 | 23.7 / 22.2 |

At full scale the overload is 1,700 jobs a second. The cores were saturated, and the nodes refused 3.6
points more than the virtual cells. The smaller run has no such gap, so CPU is the likely cause.

## The router's own cost

`benchmarks/routing/cost.py` times one cell's calls on the virtual clock, 70 s after a cold start.
Ranges are of three runs, in turn with release 0.2.0's router, on a busy AMD EPYC core with Python 3.11.

| Options | µs a step | 0.2.0 | Longest call, ms | 0.2.0 |
| --- | --- | --- | --- | --- |
| none | 178 to 192 | 269 to 338 | 3.5 | 50 |
| `--case overload` | 197 to 247 | 310 to 358 | 5.8 | 48 |
| `--world mute`, which has no scores | 137 to 160 | 176 to 207 | 1.6 | 1.8 |
| `--cells 12`, one run | 255 | 331 | 3.2 | 46 |

With scores the longest call is a tick, and no other took over 1.6 ms. In a real worker the router
runs on cold caches, and costs [more](router-cost.md#in-a-real-cluster).
