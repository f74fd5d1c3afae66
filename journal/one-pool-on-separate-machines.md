# One pool on separate machines

## The questions

1. With one pool, every leader hears from every executor, and one dealer gives out all the servers. Does that hold with 240 runner workers, 16 partitions and 12,000 servers, and what does it cost with no jobs?
2. What gives way first as small jobs rise to 600,000 a minute, with all 12 nodes up, and with five cut off, the dealer among them? Do 300,000 jobs of `real` still hold?
3. What gives way first as agents' calls of 400 KB rise to 1,000 a second, on 2,000 servers?

One machine cannot answer. Its 32 cores are nearly full at 30,000 jobs a minute, where the pool has ten executors and one leader.
The smallest cluster for the first two has 12 nodes of 8 cores, 48 runners of 6, 24 machines of 4 for the servers, and 8 of 8 for the clients. 0.7.0 used 159 cores of such runners. Agents' calls need about half the runners and servers' machines.

## How it was measured

[The scripts](../benchmarks/README.md#a-cluster-on-separate-machines) are in the repository. Clients called the runners, and servers sent 16 tokens an event.
Each row below is part of one run of three to five minutes, and each run had other machines. They were slow and uneven: a fixed loop took 6 to 10 ms, against 4 ms on the machine where the code was written, and hosts stole up to 5 of a node's 8 cores.
Traffic went through tunnels, which took about 0.6 of a core on each machine and are not counted. **So differences between runs show only large changes.**

Every answer that came back was verified, and 2% of the ended jobs were read again 20 s later. None was lost or wrong in any run.
Only the run of agents waited for its last calls and then read the unfinished ones, so the other runs do not show that every job ended.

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

A later question: which change made agents' caches slow to recover from the loss of a quarter of the runners? Six clusters of a fifth the size, side by side, should tell. Together they need 168 cores.
