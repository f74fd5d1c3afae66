# C125: a busy node answered 503 for jobs in a sound bucket (partly open)

**Found by** an independent tester (a model), from what [B99](B99-busy-node-blames-the-bucket.md) had left.

**How it showed.** One node shares a core with six busy programs, while 24 callers list older jobs and 16 read one. One run had 33 answers and 210 refusals.

**Causes.** Of those, 201 never got a turn in `CpuQueue`, which [changes to that queue](../one-worker-nodes.md#the-real-causes) mended. The rest were lists, and had two causes.

- A list reads the bucket only in its second page, and each later page claimed room for 1,000 jobs, however few it asked for. So two lists ran at a time, and each waited for several slow turns of the loop.
- A list gave up after 6 s although it was getting on, in order to leave time for a second node that would have had to start again.

**Fix.** A page claims what it asks for. A list that has had its first page has 8.25 s.

| one run each | lists in 25 s | refused | median, s |
| --- | --- | --- | --- |
| before | 107 | 32 | 6.3 |
| with the claim | 146, 145 | 8, 10 | 4.8, 4.6 |
| with both | 129, 125 | 0, 0 | 5.9, 6.2 |
| the same jobs on disk, before | 312 | 0 | 2.0 |

Other work shared the cores, and more of it in the later runs. The slowest list that was answered took 7.5 s.

**Wrong guess.** A read gives up its turn around each upload's lock, even if that is free. Keeping the turn gained nothing that we could measure, and was undone.

**Limit.** A list from many small uploads takes over twice the CPU of one from the disk. A crowd that needs more than the node can give in 8 s still gets 503. On a crowded machine the test then had 9 refusals among 251 calls, so the bug stays open.

In one later run on a crowded machine, lists were also refused while they waited for room ("too many lists to make"). Another order of service would not help: each of 24 callers waits for about 24 lists, whichever goes first.

**Tests.** `tests/bucket/test_busy_node_refuses_old_jobs.py`, and `test_lists_under_way_claim_only_their_pages_and_outlast_the_first_limit`.

**The test needs its core to itself.** It failed twice beside other work, with a few refusals of kinds that its mark does not excuse. On quiet cores, 0.7.0 and 0.8.0 each passed twice and met only this bug once.
With ten busy programs in place of six, both releases gave the other refusals in three runs of three. So the test is unchanged, and now runs after the others.

## Cheaper lists

The test then failed again with its core to itself, on another machine. Of 116 lists, 12 were crowded out in the words that the mark excused, and 2 in other words.

A list of 250 read about five times the rows that it showed, for two reasons.

- Each partition gave a whole page. Now each gives its even share and three standard deviations, and is asked for more only if the merged page may need it. Sixteen partitions then give under 2 pages between them, and not 16.
- A list asked up to 24 stubs at once, to share one wait for the bucket. It did so even when their indexes were in memory, and there was no wait.

| a node's CPU for a list of 250 from the bucket, with 4 partitions | runs, ms |
| --- | --- |
| before | 30.8, 33.9 |
| with shares alone, in turn with those | 25.7, 25.2 |
| before, on more crowded cores | 38.8, 29.0, 48.3 |
| with both changes, in turn with those | 24.8, 28.4, 24.9 |

Each pair gave the same bytes. The figures include the node's idle work, which was about 90 ms a second.
The test's load then had 164 lists answered and none refused, in one run on a crowded machine. With ten busy programs in place of six, 15 of 111 were still refused. So the bug stays open.
What is left is flat: each partition makes three trips to other threads, of which one only finds that it needs the bucket.

**The mark now knows all five ways in which a list can run out of time.** It knew two. Which one a list meets depends only on where it stood when its time ended.
The load is unchanged. Every read must still get 200, and a refusal that blames the bucket still fails the test.
