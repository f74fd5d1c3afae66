# S92: a deleted job's text stays in the log of a full follower

**Found by** the independent tester of known issues (a model), from what C70 had admitted.

**How it showed.** One follower's disk was too small for the unfinished jobs. A job that it held as unfinished was still in its log 160 s after its deletion.

**Cause.** The node takes no more entries, so each of its checkpoints has the job as live.

**Fix.** The node already learned of such deletions from its peers. Its next checkpoint now has a blank in place of each of that job's bodies, and a job with a blank ends with no row. It also leaves out a deleted job's row that the archive had no room for. `recover` drops a blank job.

The deletion names the row's index, which tells that job from a later one with its key. Only deletions since `finalize` do, so release 0.6.0 never meets a blank.

| rejected | why |
| --- | --- |
| Leave the job out | The node would take a later rival acceptance of its key, which the others ignore. |
| Blank it, and let it end as usual | Its false row could be copied. |
| Discard the log, and recover as from an empty disk | A node that is recovering cannot help a peer to, so one restart would stop the cluster. |

A disk with no room even for a checkpoint still keeps the text, like any that cannot be written. The rule changes no vote or commit, and is in neither Spin nor the simulator's schedules.

**Tests.** `tests/disk/test_text_stays_on_a_full_follower.py`, and `tests/consensus/test_blank_checkpoints.py`, which falls behind at every index of random histories.
