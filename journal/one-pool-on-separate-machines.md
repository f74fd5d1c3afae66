# One pool on separate machines

## The questions

1. With one pool, every leader hears from every executor, and one dealer gives out all the servers. Does that hold with 240 runner workers, 16 partitions and 12,000 servers, and what does it cost with no jobs?
2. What gives way first as small jobs rise to 600,000 a minute, with all 12 nodes up, and with five cut off, the dealer among them? Do 300,000 jobs of `real` still hold?
3. What gives way first as agents' calls of 400 KB rise to 1,000 a second, on 2,000 servers?

One machine cannot answer. Its 32 cores are nearly full at 30,000 jobs a minute, where the pool has ten executors and one leader.
The smallest cluster for the first two has 12 nodes of 8 cores, 48 runners of 6, 24 machines of 4 for the servers, and 8 of 8 for the clients. 0.7.0 used 159 cores of such runners. Agents' calls need about half the runners and servers' machines.

A later question: which change made agents' caches slow to recover from the loss of a quarter of the runners? Six clusters of a fifth the size, side by side, should tell. Together they need 168 cores.

## The answers

| | 0.7.0 | now | target |
| --- | --- | --- | --- |
| Idle cores, of nodes and 240 runner workers | 24 + 16 | 7.0 + 3.8 | 10 |
| 300,000 small jobs a minute: refused | 3.4% | none in the last run's 30 s; 2.9% in the run before | |
| 600,000, all up: refused | 10.5% | 0.6% in the first 30 s and then 5.5%; 8.6% and then 1.7% in the run before | |
| Their acknowledgements, p50; p99 | 152; 1,291 ms | 130; 2,118 ms, and 91; 1,193 in the run before | 100; 500 ms |
| 600,000, five nodes cut off: refused | not tried | **17%** | under 1% |
| 300,000 of `real`: refused with all up; with five cut off | none; 0.06% | **1.7%; 10%** with 12 partitions, and 7.8%; 10 to 16% with 8 | as before |
| 1,000 agents' calls a second, five nodes cut off: refused; cached | not tried | none; 96.7%, and 0.16%; 95.3% in a second run | under 1%; 95% |
| The same, 30 to 50 s after a quarter of the runners are cut off: cached | not tried | 94.1%, and **80.5%** | 95% |

0.7.0 was not run again beside these, so its column is from other machines and another day.
Not run: small jobs or `real` with runners cut off, a million jobs a minute, one node held to a third of its CPU, and the comparison of misses with a run on one machine, which needs every job's end.

## Where the time goes

This is 600,000 small jobs a minute with all nodes up, at `c2aae772`. Nodes and runners used 183 cores, or 3.6 ms a step at 5.4 steps a job. 0.7.0 took 4.3 ms. [The limit](where-the-time-goes.md) is 1.0 ms on a machine that is about 1.6 times as fast.
A job took 23.4 s on average. The limit for that is 18.8 s, which is the sum of each step's quickest answer.

| seconds, of 1,349 sampled jobs | p50 | p90 | p99 | last |
| --- | --- | --- | --- | --- |
| Acknowledgement, of all jobs | 0.13 | 0.43 | 2.1 | 6.5 |
| The median acknowledgement, by runner | 0.13 | 0.17 | | 0.24 |
| Until the first request | 0.16 | 0.52 | 2.0 | 5.4 |
| First attempts | 15.5 | 36 | 65 | 84 |
| Second attempts | 0 | 0.95 | 11 | 29 |
| Between steps | 1.4 | 6.9 | 20 | 39 |
| Notice | 0.33 | 1.9 | 9.7 | 17 |
| **Whole job** | 19.5 | 45 | 72 | 94 |

The later jobs of that sample were still running when five nodes were cut off, which lengthens the gaps and the notice. Among jobs offered 30 s earlier, gaps added up to 1.0 s at the median and 9.6 s at p99. The longest 3% had not ended when the run did.

| percent of the time, median process | computing | kernel or sending | waiting for a core | on disk | idle |
| --- | --- | --- | --- | --- | --- |
| Small jobs, all up: leaders | 58 | 10 | 32 | 1 | 10 |
| Followers | 18 | 3 | 34 | 2 | 48 |
| Runners' busiest workers | 50 | 7 | 15 | 0 | 24 |
| Small jobs, five nodes cut off: leaders | 46 | 7 | **53** | 1 | 3 |
| Followers | 19 | 4 | 49 | 2 | 37 |
| Agents, five nodes cut off: leaders | 40 | 8 | 7 | 1 | 39 |
| Followers | 14 | 3 | 4 | 2 | 74 |
| Runners' busiest workers | 32 | 4 | 5 | 0 | 56 |

Threads count separately, so a row may pass 100. The profiler ran meanwhile, and took some CPU itself.
The slowest jobs had more work: the least time of the slowest 1% was 65 s. The slow acknowledgements are not one runner's, and leaders' waits for a core are their likely cause.
At the 99th percentile the clients were 29 ms late for small jobs and 43 ms for agents. For `real` with 8 partitions they were 340 ms late, which adds to that run's times. The servers' processes used about 0.6 of a core each at most.

## How it was measured

[The scripts](../benchmarks/README.md#a-cluster-on-separate-machines) are in the repository. Clients called the runners, and servers sent 16 tokens an event.
Each row below is part of one run of three to five minutes, and each run had other machines. They were slow and uneven: a fixed loop took 6 to 10 ms, against 4 ms on the machine where the code was written, and hosts stole up to 5 of a node's 8 cores.
Traffic went through tunnels, which took about 0.6 of a core on each machine and are not counted. **So differences between runs show only large changes.**

Every answer that came back was verified, and 2% of the ended jobs were read again 20 s later. None was lost or wrong in any run.
Only the two full runs of agents waited for their last calls, and read back the jobs of broken streams: each had completed or, in the run that recorded it, been cancelled. The other runs do not show that every job ended.

An agent's history is cut from Python's source, in about a hundred messages, since the simulator's filler compresses far better than real text. A session calls every 10 s and lasts 50 turns on average.
The first generator began a new session whenever none was free. Those found nothing cached and slowed the pool further, so it now has at most half as many again as the rate needs, and counts the calls that it did not offer.

## The walls, in the order met

### 1. Checks of `/readyz` filled the nodes

At `1111b5ef`, 300,000 small jobs a minute brought the cluster down within 5 s: 67% were refused, and acknowledgements took seconds. I suspected the dealer, which had never met 240 executors.
The profile showed that a quarter of the nodes' time went to answering for their health. One check at a runner asked every node about every partition, which is 192 calls, and each answer listed all the runners.
The 64 client processes check a silent or unready runner as a load balancer would. Full nodes made runners unready, and that brought more checks.

A runner now asks one node for each partition, and another only if that one is slow or not ready. Checks that arrive together share a round, and rounds are 25 ms apart for each partition.
With that, and two unrelated commits, the same load had 0 to 4% refused. The list of runners still took 7% of a leader, so only the first partition now makes it.
0.7.0 had the same fault, so some of the cost that its study called independent of the load was probably this.

### 2. No message to a leader was batched

At `a7588b99` the cluster carried about 430,000 jobs a minute, which is less than 0.7.0's 540,000. A leader took 0.70 of a core for 450 jobs a second, and links with the loop were a third of that.
Each of 240 executors sent it about ten outputs a second, so each output had a frame and a system call of its own. Jobs with no affinity now go to a partition's own eighth of the holders.

### 3. Elections took half a minute on full nodes

With five nodes cut off in that run, the first partition had no leader for 27 s, and six other leads were lost after the cut. A starved process's clock for time-outs ran at a fraction of the real one, and a leader judged its majority by the fastest survivor.
Once both were mended, all eight elections of the next run ended within 3 s.

### 4. All of a node's processes woke together

An idle process waited for a core as long as it ran, on a machine that was three quarters idle, because all 16 ticked at the same moment. Workers now tick in four phases.
Walls 2 and 4 were mended between the same two runs, so neither has a figure of its own from here. Together they took 600,000 jobs a minute from 27 to 39% refused to 1.7%.

### 5. A late dealer took the whole cluster down

At `fb4c0cf9` the cut at 600,000 jobs a minute still ended in collapse, with 78% refused a minute later. The first partition's new leader got 0.3 of a core, took seconds for a turn and lost its links.
Every process's lease on the keys then lapsed, the roster emptied, and 300,000 waiting reads failed and came back. A partition now gives its guests' messages 50 ms of a turn, and a late dealer waits for the processes that it has lost. The next run refused 17% and stayed there.

## The walls that stand

[A later entry](leaders-first.md) has what was tried against walls 6 and 7, and the questions for the next run.

### 6. Seven nodes have too little CPU for 16 partitions

With five nodes cut off, the cluster carries 490,000 small jobs a minute. Each node spends about 3.5 cores on following, and its two or three leaders wait for a core half of the time. Every refusal in that state is "all the jobs it can run", which a leader's late timers cause.
To try, in this order:

- Give leaders the CPU before followers. A process cannot take back a lowered priority without a privilege, so this needs control groups, or leaders in processes of their own.
- Let followers put off writing ended jobs to the archive while their machine is full.
- Do not limit admission for lateness that stolen time caused. With all nodes up, 2.9% were refused while leaders used 0.42 of a core.

### 7. `real` costs its leaders more than it did

Each of its jobs is long enough to have an affinity, so it may go to any holder, and wall 2 still applies. Eight leaders took 0.89 of a core each. Twelve, which is now the default at this size, took 0.66.
Sending first-seen prompts to a partition's own holders would batch them, but a document would then lose its cache up to once for each partition, so that was not done. A runner's workers could share one link to each leader instead.

With 12 partitions and five nodes cut off, hosts stole up to 4 cores from two of the seven. The first partition's lead moved twice, the leases on the keys lapsed, and 3,824 chats' streams ended in `outcome_unknown`. Those that were read again had been kept.
Holding a waiting read or a stream through such a lapse is the next thing to try. One of the eight client machines failed in that run, by a fault in the generator that has been mended, so it offered 13% less after the cut.

### 8. Conversations lose their caches when runners are short of CPU

[A later entry](keeping-conversations-home.md) found the causes, and mended them on one machine.

The second run of agents stayed at 80% cached after a quarter of the runners were cut off, and 332 calls still had no text 30 s or more after they were sent. I first took that for a fault of a later commit.
So six clusters ran side by side, three times. Each had 3 nodes, 4 runners with 6 workers on 4 cores, 400 servers and 200 calls a second, and lost one runner. The figures are the cached share about a minute after the loss.

| machines | first round | second | third |
| --- | --- | --- | --- |
| A | The first run's commit: 84% | Patched: 75% | `cc3c431c`: 83% |
| B | Before `30dd03f4`: 91% | `cc3c431c`: 69% | Patched: 72% |
| C | `30dd03f4`: 82% | Patched: 93% | `cc3c431c`: 82% |
| D | `cc3c431c`: 86% | Never moved for CPU: 93% | `cc3c431c`: 93% |
| E | `cc3c431c`: 92% | Patched: 92% | `cc3c431c`: 90% |
| F | `cc3c431c`, with named models: 86% | `cc3c431c`: 68% | Patched: 81% |

- **The first run's commit has it too,** and one commit gives anything from 68 to 93%. So no later change explains it, though one run of each older commit cannot rule out a small part.
- **It follows the runners' wait for a core.** In the last two rounds, clusters whose median worker waited under a quarter of the time had 82 to 93%, and the others 68 to 83%. Hosts' theft alone took some clusters to 76 to 89% with nothing cut off.
- **The obvious fix was not enough.** A home that is short of CPU gets no turns. The patch kept them there until its timers ran 120 ms late. On the same machines that changed the share by -8 to +12 points, so it was not kept.
  Still to be told apart are that rule and the dealer's moving of servers by CPU. Count each turn that leaves its home, with the reason, before trying more.
- **`30dd03f4` does lengthen the tail.** It gives the slowest model 12% of the prompt tokens, where it had 0 to 2%. That model has 10% of the servers, which then held up to 18 requests each, and the wait for first text at p99 went from 18 s to 42 s for calls that met the loss. The oldest commit had 37 s, so this too is uncertain.

### 9. Smaller ones

- **A new leader stores every conversation whole again.** Nodes wrote 230 MB/s in place of 12 for about ten seconds, and in one run 7.5% of that span's calls were refused. It could rebuild its index of parts from the log.
- **Turns with a client's own idempotency key scatter over the partitions.** With such keys and a retention of 60 s, nothing was shared, and each node wrote 300 MB/s. The cluster still carried 1,000 calls a second with all nodes up.
- **New sessions wait long on an idle pool.** At 200 a second on 2,000 servers, first text took 11 s at the median and 63 s at p99, though the slowest model reads such a prompt in 7 s. The cause was not found.
- **Servers get 6,000 probes a second from an idle cluster,** and several hundred small requests a second in the first three minutes of agents' calls.
