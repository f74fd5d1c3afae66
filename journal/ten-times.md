# Ten times, on separate machines

## The question

Do 12 machines of 8 cores hold 300,000 jobs a minute on 6,000 servers for ten minutes, within a point
of today's miss rate, and then keep every promise when five are lost? The figures and commands are in
`benchmarks/performance.md`. This is every run behind them.

| target | 0.1.0, runs 3 and 5 | 0.2.0, run 6 | 0.3.0, run 8 | 0.3.0, run 9 |
| --- | --- | --- | --- | --- |
| Ten minutes, miss rate within 1 point | Met once: 13.5% against 13.1%, with 0.05% busy | Missed: 17.2% against 12.2%, with 0.35% busy, on a lossy pool | Missed: 14.0% against 12.0%, with 1.25% busy | Met: 12.5% against 12.0%, with 0.01% busy |
| Acknowledgement p99 of 50 ms | Missed: 461 ms | Missed: 562 ms | Missed: 480 ms | Missed: 250 ms |
| Step gap p99 of 50 ms | Missed: the median of all gaps was 53 ms | Missed: 2.4 s with a free slot, and a median of 94 ms | Missed: 621 ms with a free slot, and a median of 49 ms | Missed: 307 ms with a free slot, and a median of 44 ms |
| No shard moves without a fault | 55 | 8 | 6 | 6 |
| Five lost at the peak | The first try crashed the survivors. With a fix, no job was lost, but 17% were refused and the slowest acknowledgement took 17.6 s with retries | No crash and no job lost. 23% were refused. The slowest probe took 6.1 s, and the slowest acknowledgement 21 s with retries | No job lost, and no 503 or 504. 4% were refused. The slowest probe took 1.8 s, and the slowest acknowledgement 11 s with retries | No job lost, and no refusal but busy, to 6.5%. The slowest probe took 1.6 s, and the slowest acknowledgement 8 s with retries |

Runs 6, 8 and 9 did both in one go. The first two precede their versions' last changes to the scheduler. The columns
are from different machines, so they do not compare the versions.

## The runs

| run | code | what | outcome |
| --- | --- | --- | --- |
| 1 | `9ed3548` | 60 s, data on a loop device | Carried it, with 3 busy. Ack p50 82 ms, p99 562 ms in seconds 20 to 40 |
| 2 | `9ed3548` | 70 s, data on the plain disk | The same: 69 ms and 499 ms |
| 3 | `9ed3548` | 780 s, five lost at 673 s | Held until the loss, then lost its majority to a crash |
| 4 | `1dd8d1e` | Meant to be 360 s | Abandoned before its fault: it had the same bug, and shared its generator's machines with run 3's retries |
| 5 | `57c0228` and a fix | 150 s, five lost at 81 s | Shed load and lost nothing |
| 6 | `dbb728b` | 740 s, five lost at 620 s | Held the rate and lost nothing, but missed 17.2% |
| 6a | `dbb728b` | Today's load beside it, 830 s | Spoiled by its pool's machine: 20.3% in the first 8 minutes |
| 6b | `8213141` | Today's load again on new machines, same seed, 600 s | 11.9% in the first 8 minutes |
| 6c | `8213141` | Today's load on 6a's nodes with another pool, three sites, 190 s | 11.9% at 30 ms, 12.6% at 2 ms |
| 7 | `1b0414c` | 240 s on 16 machines of servers, five lost at 179 s | Missed 13.1%, and refused nothing even after the loss |
| 7a | `05d24ca` | Today's load on three sites, 240 s | 12.0% at 2 ms, so run 7 is about a point above it. 12.7% at 30 ms, with 1.3% still running at the stop |
| 8 | `2bad373` | 720 s, five lost at 598 s, on slower machines than run 7 | Refused 1.25% and missed 14.0%. Lost nothing |
| 8a | `2bad373` | Today's load beside it, on its own machines, 720 s | 12.0%, between 11.5 and 12.4% in each of ten minutes |
| 8b | `5c1ae7d` | Run 8's machines and seeds, 110 s | No faster than run 8 |
| 8c | `1b0414c` | The same with run 7's code, 85 s | No faster either |
| 9 | `4bec823` | Run 8 again with its seeds, on new machines, taken as they came | Refused 0.01% and missed 12.5%. Lost nothing |
| 9a | `4bec823` | Today's load beside it, on its own machines, 720 s | 12.0%, between 11.5 and 12.4% in each of ten minutes |

To lose a machine, we cut it off and then cut its power, so that peers and clients got no reset.

## Run 6: the servers' network was a limit

In 6a the miss rate climbed by the minute: 12.7, 15.1, 18.7, 22.1, 24.6%. **Our first guess was the
router**, because a fault in its pooled learning had just been found. We started 6b with that fix, and it
stayed between 11.7 and 12.2% in each of its first eight minutes.

That looked like proof, but 6a also had failed probes and broken streams, which no router causes, and 6b
had none. The kernel's counters told them apart:

| pool | packets resent | requests closed before their end |
| --- | --- | --- |
| 6a, one machine | 4.8% | 3% |
| 6b, one machine | 0.01% | none in its first 4 minutes |
| 6, seven machines | 0.4 to 0.8% | 25,000 to 28,000 each |
| 6, the eighth | 4.9% | 57,000 |

Each stream chunk is a packet, and a machine's tunnel is one process. It used 0.86 of a core in 6a and
0.84 and 0.93 on the two machines of run 6 that we looked at, against 0.65 in 6b. The servers' own
processes were under 40%, which is all that we had checked before. Run 3's counters were not kept.

On the virtual clock, 12 cells at a quarter of the scale stayed between 11.2 and 12.7% in each of nine
minutes, with the fix and without it, on two seeds. That points away from the router.

But 6a and 6b differ in both code and machine, and no real run separates the two. Run 6 has the lossy pool,
the fault in pooled learning (with 96 cells, where it was found with 12), and nodes short of CPU. Any of
them may hold its 5 points. **It should be repeated on the final code with 16 machines of servers**, and
with `RetransSegs` in `/proc/net/snmp` checked in its first minutes. The nodes' machines were taken as
they came: one Python loop took from 6.7 to 13.9 ms on them.

After the loss:

- The seven survivors are exactly a majority, so one late worker stops its lane. Workers reported having
  no majority now and then in the first 40 s. The generator had 860 replies of 504 and 222 of 503 to its
  submissions, and repeated them with their keys.
- About 2,000 submissions ran into the generator's time-out of 12 s. It does not note the node, so we
  infer that they had gone to the lost machines: all 1,145 probes that timed out had.
- About 62,000 long polls ran into their time-out of 72 s, although the generator should break off those
  at a silent node after 3 s. It closed their connections, but aiohttp repeats a GET whose connection
  drops, and nothing ended those attempts to connect. That is fixed, though not yet in run 7. It probably
  explains why a quarter of the jobs offered in the 20 s before the loss were seen late.

## Run 7: the nodes' network is the next limit

With the servers on 16 machines of 4 cores, their tunnels used at most 0.6 of a core, and before the loss they resent
about 0.02% of their packets. The code and the nodes' machines also differ from run 6, so the gain cannot be
divided among the three. Three minutes also say little about ten: traffic and latency were still rising.

| offered in | miss rate | ack p50, p99, ms | free-slot gap p50, p99, ms | a node's tunnel, cores: median, most | busiest worker of the median node: running, waiting for a core |
| --- | --- | --- | --- | --- | --- |
| 0 to 60 s | 13.1% | 31, 64 | 25, 49 | 0.62, 0.74 | 36%, 7% |
| 60 to 120 s | 13.1% | 39, 78 | 31, 68 | 0.72, 0.84 | 42%, 10% |
| 120 to 170 s | 18.0%, since many ran into the loss | 43, 107 | 34, 192 | 0.75, 0.88 | 45%, 12% |
| 200 to 240 s, on seven nodes | 14.9% | 165, 443 | 152, 3,312 | 0.97, 1.00 | 59%, 20% |

- The run was stopped about 75 s after the last offer. Jobs that still ran count as misses: 0.2% of the first
  row's, and 5% of the last's. Of those that had ended, none was lost or broken.
- In the second minute a commit took 18 to 24 ms by node, against 11 to 14 at today's load. An fsync took about 2.
- The profile of a worker is still flat: a quarter in the event loop and the kernel, and about a tenth
  each in naps, reading streams, routing and storage.
- Seven nodes took the whole load. The 40 lost shards moved once each, and the slowest probe of a survivor took
  0.85 s. Their tunnels were full while their workers were not, so on these machines only fewer packets and bytes
  would help. A node moved 75,000 packets and 50 MB a second each way before the loss.
- Of the jobs offered in the last 10 s before the loss, 28% were seen late, with the generator's stuck polls.

## Run 8: the machines decide

Run 8 was slow from its first minute, and was refusing jobs by its second. Today's load beside it was the
quickest yet. **Our guess was `df6aed7`**, which had just cut a worker's nap from 2.2 ms to 1: good beside
idle cores, we thought, and bad with a worker on every core. `5c1ae7d` lengthens naps and cycles where a
worker waits for a core. We ran it on the same machines, and then run 7's own code as a control.

| seconds 40 to 80, the same seeds | code | ack p50, p99, ms | busy | median node: cores, longest wait for a core, tunnel |
| --- | --- | --- | --- | --- |
| 7, on its own machines | `1b0414c` | 37, 69 | 0 | 3.2, 10%, 0.69 |
| 8 | `2bad373` | 60, 265 | 0 | 4.4, 22%, 0.81 |
| 8b | `5c1ae7d` | 64, 329 | 0 | 4.1, 19%, 0.79 |
| 8c | `1b0414c` | 62, 418 | 1.1% | 4.3, 24%, 0.82 |

The guess was wrong: the same code took a third more CPU, and six times the p99, on the second set of machines.
One run each cannot rank the three commits. `5c1ae7d` used the least CPU, and was no quicker.

A short Python loop hardly tells the two sets apart: 3.2 ms against 3.6 on the median node under load. Stolen
time does. In those seconds it was at most 0.01 of a core in run 7, and up to 0.5 here, so the hosts were probably crowded.
In run 8 the same share of the load cost three nodes 3.8 cores each, with nothing stolen, and the worst node 4.8,
with 0.3 stolen.

| offered in, s | miss rate | busy | miss rate of admitted jobs | today's load | ack p50, p99, ms |
| --- | --- | --- | --- | --- | --- |
| 0 to 60 | 12.1% | 0 | 12.1% | 11.7% | 44, 161 |
| 60 to 120 | 12.6% | 0.1% | 12.5% | 11.7% | 66, 323 |
| 120 to 180, the worst before the loss | 15.9% | 3.5% | 12.8% | 12.1% | 66, 509 |
| 0 to 540 | 13.9% | 1.4% | 12.7% | 12.0% | 78, 480 |
| 540 to 600, which ran into the loss | 15.1% | 0.05% | 15.0% | 12.0% | 87, 3,274 |
| 600 to 660, on seven nodes | 20.1% | 5.0% | 15.9% | 11.9% | 386, 2,582 |
| 660 to 720 | 16.3% | 3.6% | 13.2% | 11.0% | 364, 1,018 |

- Admitted jobs stayed within a point of today's load, and did not drift. The rest of the 2 points is busy
  replies. Run 9 met that target. Even run 7 missed 50 ms.
- The seven survivors have no vote to spare. They logged having no majority 27 times in the two minutes,
  though no request got a 503 or 504 for it. Their tunnels used 0.96 of a core, 452 probes of servers failed,
  and about 8,500 of their attempts broke or could not connect in the whole run. The free-slot gap had a median of 0.5 s.
- In the first 10 s after the loss the generator was itself late, by 0.8 s at p99.
- Two jobs from the second minute reached their time-out of 900 s. We did not keep their routing records, so we
  cannot say why. The slowest that completed took about 890 s, and 630 s among a tenth as many at today's load.

## Run 9: within a point, on quieter machines

We repeated run 8 once, because `5c1ae7d` and `ae2725d` had changed the scheduler since, and decided beforehand
that its figures would replace run 8's whatever they were. Before the loss they are better. After it, more jobs were refused.

| offered in, s | miss rate | busy | miss rate of admitted jobs | today's load | ack p50, p99, ms |
| --- | --- | --- | --- | --- | --- |
| 0 to 60 | 12.1% | 0 | 12.1% | 11.5% | 40, 107 |
| 60 to 120 | 12.3% | 0.00% | 12.3% | 11.8% | 60, 185 |
| 480 to 540, the worst before the loss | 12.6% | 0.01% | 12.6% | 12.4% | 65, 292 |
| 0 to 540 | 12.4% | 0.00% | 12.4% | 12.1% | 62, 245 |
| 540 to 600, which ran into the loss | 14.9% | 0.03% | 14.9% | 12.0% | 66, 3,274 |
| 600 to 660, on seven nodes | 25.0% | 11.0% | 15.8% | 11.8% | 386, 1,957 |
| 660 to 720 | 14.6% | 2.1% | 12.8% | 10.9% | 336, 922 |

**The gain cannot be credited to the code.** The machines differ too, and on one set of them 8b was no quicker than 8.

| nodes in the first 590 s: median, worst | Python loop, ms | stolen, cores | keelhaul, cores | longest wait for a core | tunnel |
| --- | --- | --- | --- | --- | --- |
| 8 | 3.6, 5.8 | 0.04, 0.26 | 4.6, 4.8 | 29%, 37% | 0.85, 0.90 |
| 9 | 3.7, 4.0 | 0.01, 0.09 | 4.1, 4.7 | 19%, 30% | 0.79, 0.88 |

- All three shards that moved without a fault left the slowest node, between 534 and 561 s.
- After the loss the survivors' tunnels used 0.97 of a core. They logged having no majority 30 times, 702 probes of
  servers failed, and about 13,300 of their attempts broke or could not connect in the whole run. The free-slot gap had a
  median of 0.5 s. We do not know why the first minute refused twice as many jobs as in run 8.
- **No job failed or timed out** before the stop, at about 1,100 s. The 234 unfinished ones had not yet reached their
  time-out. This time the generator also saved the routing record of any job that failed or ran for over 480 s. That
  addition is not in the repository. The slowest job took 762 s.
- **Run 8's two time-outs were probably just huge jobs.** Of the 900,000 that these seeds offer in three minutes, the three
  longest all come in the second minute, as those two did. Each has 8 steps near the limit of 8,192 tokens. Here they
  wrote 62,000 to 65,000 tokens in 588, 668 and 741 s, nearly all on the small model, with at most 6 s of waiting. Such a
  step takes about 80 s on a full small server and 250 s on a full large one, so one or two second attempts or
  restarts would pass 900 s. Without run 8's records, that is an inference.

The sections below are of runs 1 to 5, unless they say otherwise.

## Why acknowledgements are slow

- **The first guess was the disk.** One worker's mean fsync fell from 6.5 ms to 3.1 on the plain disk,
  and its mean commit from 33 ms to 26. Acknowledgements barely moved.
- **The second was the network.** A TCP connect takes 1 ms idle and 4 ms under load. But `/healthz`,
  which touches no disk or peer, went from 2 ms to 13, with a p99 of 157.
- **It is the cores.** A worker shows under 60% CPU, which looks like room. The kernel's `schedstat`
  says that it also waits for a core 26 to 40% of the time, and is switched in about 1,900 times a
  second. The machine's network tunnel and kernel take 1.6 of the 8 cores. An acknowledgement crosses
  several such queues in a row.
- A short profile of one worker was as flat as at today's load. A step costs about 2.1 ms of CPU over
  all nodes, against 2.4 at today's load, so lanes scale as designed.

We did not search for the load at which the p99 is 50 ms. On these machines today's load misses it too.

## Shards bounced between two busy workers

At 220 s in run 3, with no fault injected, the host took up to half a core from one machine. In one lane
that node lost its shard to a neighbour, which then had two cells on a core that one nearly fills, and
lost both. There were 47 take-overs in 45 s, each of which restarts the cell's running steps, and then it
stopped by itself. That cost most of the run's busy replies, and its slowest acknowledgement.

`addfc27` resumes taken-over jobs in slices and sends heartbeats inside long turns. Run 5 had it, and
still moved shards 29 times under overload, in one burst. What was done about it since is in
[fail-over](fail-over.md).

## The crash

After the loss in run 3, the survivors were out of CPU and answered in seconds. At 45 s and 65 s, two of the
seven stopped on an internal error: a write to a closed transport. Five of twelve are no majority.

Our first diagnosis, a missing `is_closing()` check, was wrong: the check was there. The second, a reset
that uvloop reports a turn late, did not reproduce. The cause is the dial's time-out. If it cancels
`create_connection` after `connection_made`, uvloop closes the handle, never calls `connection_lost`, and
leaves `is_closing()` false. A dozen lines reproduce that. In one long turn the handshake can finish
first, so the dead link was in use. Run 5 forgot the link at the time-out; the fix that stayed is
`515a853`, which closes it at the first failed write, and which has not run at this scale.

We restarted the two with `--vouch`, about 155 s after the majority went. The cluster struggled for 40 s
and a third node crashed the same way, so we gave the run up. Of its 3,514,609 acknowledged jobs,
3,367,573 were verified, none had a broken chain, 127,928 were never read, and **19,108 answered 404**.

Retention was 100 s and runs on through an outage, so those were probably jobs that ended before it and
expired before their clients could read them. The run kept nothing that proves this. The same sequence on
one machine with the default retention (12 nodes of 2 workers; five killed, then two more; 12 s with no
majority; `--vouch`) lost none of 5,991 jobs. In run 5 retention was raised to an hour before the loss.
[Settled later](retention-and-outages.md): they had expired, some of them early. Cutting retention to fit a disk makes "lost" ambiguous just when it matters.

With no majority, the clients' retries alone kept about 5 cores of each survivor busy.

## Sites

Thirty milliseconds between three sites add one round trip to a step gap (21 to 47 ms) and nearly two to
an acknowledgement (25 to 79 ms), since two thirds of submissions first travel to an owner at another
site. Two milliseconds is about what these machines have anyway. The miss rate did not rise.
Run 6c agrees: 25 to 47 ms, and 25 to 75 ms. So does 7a: 18 to 45 ms with a free slot, and 19 to 72 ms.

## A hundred times, on paper

That is 50,000 jobs a second on 60,000 servers. Scaling what one of twelve nodes did in run 8:

| a node | at ten times | at a hundred |
| --- | --- | --- |
| cores | 4.6, and 8 were too few | 46, and about 100 to lose five nodes calmly |
| memory | 2.6 GiB | 26 GiB |
| disk writes | 93 MB/s | 0.9 GB/s |
| network, each way | 50 MB/s | 4 Gbit/s |
| a day's retention, at 4.4 KB a job | 1.9 TB | 19 TB |

Adding nodes does not help, because every node stores every job, and a node has at most 16 workers.

1. **Run ten to twenty clusters**, each with its own servers, behind a balancer that hashes tenant and
   idempotency key. This needs no change to the scheduler: a cell already holds only about 60 servers, and
   the miss rate hardly changed from 12 cells to 96. It needs the cluster's name in the job id, and gives up
   one job list and fairness across the whole pool.
2. **Or give each lane its own nodes**, say 7 of 200. A node's cost then follows its lanes and not the
   total. It needs a placement map, forwarding between machines, and moving a lane, none of which exist. It
   also weakens "any five may be lost" to three of any lane.
3. **Write less, either way.** A job is kept in 4.4 KB and costs 20 KB of writes on each node: the log in
   whole blocks, checkpoints of live jobs, then the archive. Ended jobs could go to three copies, or to an
   object store, which would cut the 19 TB by at least four.
4. **Leave a core for every cell that a worker may inherit.** After a loss, five of a lane's seven workers
   run two cells each. Cells smaller than a worker's share would spread that evenly, at 1.7 times.

We would start with the first.
