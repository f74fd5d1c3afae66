# Ten times the load, on separate machines

## The question

Do 12 nodes of 8 cores, with runners, carry 300,000 jobs a minute for ten minutes while they lose five nodes and then a quarter of the runners?
The targets are: nothing lost, under 1% refused, misses within a point of a run a tenth the size, and acknowledgements under 250 ms at p99 outside the 10 s after each fault.

One machine cannot answer. Its 32 cores are nearly full at a tenth of that load, and several mechanisms only act at this size and have never been timed: spare workers,
partitions with whole servers of their own, runners that read from followers, and links from every process to every leader.
0.5.0 refused 35% of this load.

The smallest cluster that answers has the 12 nodes, 24 runners of 4 cores (the sizing table asks for 50 cores and twice that for faults),
15 machines of 4 cores for 6,000 simulated servers, and 6 for the load.
