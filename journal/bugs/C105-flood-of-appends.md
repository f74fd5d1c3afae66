# C105: a flood of appends on narrow links stopped the cluster

**Found by** an independent tester of the request path (a model).

**How it showed.** In 30 s, 16 appends were saved, over 4,600 failed and none got `busy`. Another tenant had 5 of 132 small jobs accepted.

**Cause.** Only new jobs passed the text window, so heartbeats queued behind appends.

**Fix.** Large appends take room in the leader's window, and in one at the node that sends them there. Each row is one run of the test:

| windows | saved | `busy` | 504 |
| --- | --- | --- | --- |
| The leader's only | 93 | 446 | 825 |
| Both, with a new job's wait of 2 s at each | 236 | 901 | 330 |

An append also takes two read indexes, so those waits used up its 6 s. With 0.5 s at each, the test passes.

**Tests.** `tests/gateway/test_flood_of_appends.py`.

**Limit.** Steps' outputs pass no window.

**Seen again, on a crowded machine.** This test and C156's each failed once beside the other heavy tests, with 10% and 19% of 504s. The first guess, that 0.8.0's longer commit cycle had caused it, was wrong: 0.7.0 gave the same times to a tenth of a second.

**Second cause.** An append made three round trips: a read index, the commit and another read index. In C156's flood that took 5.7 of its 6 s with nothing else running, so any delay ended in doubt.

**Fix.** A node checks an append against its own replica when outputs cannot change the verdict, and the leader sees whether the job has moved on. The leader answers with the index of the new entry. Its commit shows that it still led, so the node reads the job at that index. A repeat proposes nothing, and still takes a read index.

**Third cause.** A window widens for slow disks, and the estimate of a write's time takes 7 s to fade after a stall of 2.5 s. With quick disks again, the window let in 10 s of text. The estimate now counts only while round trips take under 1 s.

Each figure is from one run, on two cores.

| | before | after |
| --- | --- | --- |
| An append at a quiet follower, p50 | 60 ms | 9 ms |
| The same with 30 ms each way | 270 ms | 129 ms |
| C156's flood: the slowest append after the first 2 s | 5.7 s | 3.5 s |
| The same beside 14 busy processes: 504s; changes of leader | 1,000; 2 | 0; 0 |
| This test beside 6 busy processes: 504s | 25 | 0 |
| 504s and 503s, other than `busy`, later than 5 s after a stall of every disk | 946, with the first fix alone | 0 |

**Cost.** C156's flood saved 2,500 appends where it had saved 3,700. The likely reason is that appends no longer hold up the commits of their own outputs, which share the links. Appends that are under way when every disk stalls for 5 s still get 504.

**A test that passed by its seeds.** The fix changed the simulator's draws, and the test of appends on slow disks then failed. Its network held one call in twenty for up to a minute, for which 504 is the right answer. That test now holds no call, and still fails if an append waits for other jobs' records.
Of 24 seeds, 5 still get a 504. In the three that were traced, the append is to a job that has reached the archive, and needs three reads of a disk that takes 2 s for each.
