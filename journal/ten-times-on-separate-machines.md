# Ten times the load, on separate machines

## The question

Do 12 nodes of 8 cores, with runners, carry 300,000 jobs a minute for ten minutes while they lose five nodes and then a quarter of the runners?
The targets are: nothing lost, under 1% refused, misses within a point of a run a tenth the size, and acknowledgements under 250 ms at p99 outside the 10 s after each fault.

One machine cannot answer. Its 32 cores are nearly full at a tenth of that load, and several mechanisms only act at this size and have never been timed: spare workers,
partitions with whole servers of their own, runners that read from followers, and links from every process to every leader.
0.5.0 refused 35% of this load.

The smallest cluster that answers has the 12 nodes, 24 runners of 4 cores (the sizing table asks for 50 cores and twice that for faults),
15 machines of 4 cores for 6,000 simulated servers, and 6 for the load.

## The first runs, on 55436f20

The servers sent 16 tokens an event, and clients called the runners. Traffic went through tunnels, which took about a core of every machine.
A fixed Python loop took 6.5 ms on the median machine, and 3.7 to 10 on the others.

**24 runners were too few.** Their machines were full, while the nodes used 3 of their 8 cores. The cluster refused 4 to 20% of the jobs in each 10 s,
and unlike 0.5.0 it carried more as time went on. A step took about 2 ms of a runner's CPU. I stopped after 150 s.

**With 48 runners** it carried the load for ten minutes, and refused 0.23%. 13.1% of the jobs missed.

| span | refused | acknowledgement p50, p99, ms |
| --- | --- | --- |
| 0 to 230 s | 0.60% | 55, 608 |
| Around the loss of five nodes, at 240 s | one job | 78, 1,454 |
| 250 to 420 s | none | 82, 298 |
| The 10 s after the loss of 12 runners | none | 135, 4,407 |
| 430 to 600 s | none | 102, 386 |

I gave the machines back with 2,300 long jobs still running, so this run does not show that none was lost. It showed these faults:

- **The cluster did better after it lost five nodes.** Before that, one leader's host stole 3 of its 8 cores, and that fell to about one at the time of the loss. The leader ran late, but used 59% of a core,
  so it looked busy and not starved, and kept the lead while four nodes led nothing. Nodes now compare their stolen time. I did not loosen the
  test for starvation instead, since lateness shows only on a leader, and the lead would circle among nodes that are all just busy.
- **One node came to lead three partitions, and another none.** Each partition chose its new leader alone. They now allow for each other.
- **Idle links cost too much.** Each partition's process had about 290, with two keep-alives a second each way. Every 2 s each runner's worker also asked every copy for its health,
  and got a list of all machines. Now there is one keep-alive a second, with the same longest silence, and the answer is one word. On one machine with 12 runners, the shorter answer alone saved nothing measurable.
  Keeping fewer links would have cut a node's by only a third, since executors must reach every possible leader, so I left that.
- **A follower's cost is nearly all per commit cycle.** It took 0.28 of a core for a trickle of jobs, and 0.33 for 625 a second. I had guessed that it was per job.

## The second question

With those changes, and with runners that have two cores to spare for the tunnel, do acknowledgements come within 250 ms? Does every job end?
A run a tenth the size goes beside it, on six more machines. If the nodes have room, the same nodes then get twice the load and twice the servers.

**The answer, on 0f24fc1c.** Every job ended, six were refused, and misses were 0.24 points above the small run's. Acknowledgements missed their target in two spans of three.
It had 40 runners of 4 workers, and all 2,999,438 acknowledged jobs were verified. The miss rate was 12.3%. The nodes used 3 of their 8 cores.

| acknowledgement | p50 | p99 |
| --- | --- | --- |
| All machines up | 55 ms | 281 ms |
| The 10 s after five nodes are lost | 87 ms | 2.5 s |
| Five nodes down | 75 ms | 401 ms |
| The 10 s after ten runners are lost, with clients' retries | 76 ms | 4.1 s |
| Five nodes and ten runners down | 65 ms | 245 ms |

- These machines were half as slow again as the first, so the two runs do not show what the changes gained. Leaders were 80% busy, and runners' workers 62%, then 77%.
- The rule on stolen time acted three times under load, with no refusal. In the 20 s before one node gave up its two partitions, p99 was 1.3 to 1.4 s at one client, and in the next 20 s it was 0.25 s.
- For the first four minutes, one runner's host stole 3.5 of its 6 cores. Clients took the runners in turn, so it got 2.5% of the submits, which is enough to set p99.
- I did not double the load. The nodes had idle cores, but the leaders' processes had no room, and each node's tunnel already took over half of its one core.
  The next thing to try is 12 partitions, one for each node. With five down, that helps only if the workers outnumber the cores.
- The longest jobs take 12 minutes, so waiting for the last of them cost as much machine time as the run itself.
