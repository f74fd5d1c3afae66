# One pool on separate machines

## The questions

1. With one pool, every leader hears from every executor, and one dealer gives out all the servers. Does that hold with 240 runner workers, 16 partitions and 12,000 servers, and what does it cost with no jobs?
2. What gives way first as small jobs rise to 600,000 a minute, with all 12 nodes up, and with five cut off, the dealer among them? Do 300,000 jobs of `real` still hold?
3. What gives way first as agents' calls of 400 KB rise to 1,000 a second, on 2,000 servers?

One machine cannot answer. Its 32 cores are nearly full at 30,000 jobs a minute, where the pool has ten executors and one leader.
The smallest cluster for the first two has 12 nodes of 8 cores, 48 runners of 6, 24 machines of 4 for the servers, and 8 of 8 for the clients. 0.7.0 used 159 cores of such runners. Agents' calls need about half the runners and servers' machines.
