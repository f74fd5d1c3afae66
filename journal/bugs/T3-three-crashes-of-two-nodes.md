# T3: the searches with three crashes let only two nodes crash

**Found by** a reading of the project's own tests (a model).

**Cause.** The wider searches had not fitted in memory.

**Fix.** On four nodes the followers are alike, so two searches cover any three crashes. The three followers hold in
38,560,784 states. The leader and two followers hold in 90,151,341, kept as hashes, which could miss a few.

The planned stop is split in the same way, into three searches by hash. The two followers hold in 61,737,090 states, the leader and
a follower in 29,734,310, and one crash of each of the three nodes in 322,661,980.

**Test.** Those cases in `spec/cases.py`.

**Cost.** About an hour more for `check.py --full`.

**What failed.** Spin's exact compression ran out of 18 GB on the second. The planned stop with three crashes of any node
did the same, and was stopped unfinished after 28 minutes with hashes, with no violation.
`restarts.pml` allows any number of crashes of any node, with recovery as one step.

Since an empty disk now distrusts recovering reporters, two switches gave no counterexample by themselves within their
bounds: empty disks that report, and no second round. Their cases now remove that rule too.
