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

In one later run on a crowded machine, lists were also refused while they waited for room ("too many lists to make"). Another order of service would not help: each of 24 callers waits for about 24 lists, whichever goes first. What is left is to make a list from the bucket cheaper, which has not been tried.

**Tests.** `tests/bucket/test_busy_node_refuses_old_jobs.py`, and `test_lists_under_way_claim_only_their_pages_and_outlast_the_first_limit`.

**The test needs its core to itself.** It failed twice beside other work, with a few refusals of kinds that its mark does not excuse. On quiet cores, 0.7.0 and 0.8.0 each passed twice and met only this bug once.
With ten busy programs in place of six, both releases gave the other refusals in three runs of three. So the test is unchanged, and now runs after the others.
