# C20: two of three accepted nothing until one had copied every ended job

**Found by** the independent tester of replication (a model).

**How it showed.** Every submit got 504 for the 30 s of the copy.

**Cause.** A checkpoint could leave out only rows that two peers in reach had archived, and a bare majority has one.

**Fix.** A node that is up and that a majority needs may skip the rows that enough nodes had archived by their last
word. It copies later rows first.

**Test.** `test_two_of_three_accept_jobs_while_one_copies_the_ended_ones` in `tests/contract/consensus/test_slow_machines.py`,
and two in `test_backfilling.py`. `spec/copies.pml` holds on three nodes with any number of lost disks (79,532
states).

**Cost.** Rows that ended while only one node archived are still copied before anything commits.

**Options.** Taking the checkpoint at once, as the tester suggested, leaves one copy in the model.

**What went wrong on the way.** The index was first cached between ticks. The model showed that a peer's word must go
the moment that its restart is known, so it is now worked out for each heartbeat. The model on four nodes with two
losses did not finish in five minutes.
