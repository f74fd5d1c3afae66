# S92: a deleted job's text stays in the log of a full follower

**Still open.**

**Found by** the independent tester of known issues (a model), from what C70 had admitted.

**How it showed.** One follower's disk was too small for the unfinished jobs. A job that it held as unfinished was still in its log 160 s after its deletion.

**Cause.** The node takes no more entries, so each of its checkpoints has the job as live.

**What was considered.** Nothing was built. The node already learns of such deletions from its peers, and could leave the job out of its next checkpoint.
But its ledger would then differ from the others' at the same index. Without the job, it would take a later rival acceptance of the key, which the others ignore.
With the job's text blanked, it would archive a false row, which a peer or a recovery could copy before the deletion arrives.
A safe fix needs a mark for such a job in checkpoints, gated on the protocol, and the simulator's check first.

**Test.** `tests/disk/test_text_stays_on_a_full_follower.py`, an expected failure.
