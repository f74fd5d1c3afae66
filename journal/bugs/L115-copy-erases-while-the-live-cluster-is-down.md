# L115: a copy can erase while the live cluster is down

**Still open.**

**Found by** the developer of [the claims](../bucket-claims.md) (a model), as what was left of [L80](L80-copy-destroys-live-jobs.md).

**How it showed.** With the real uploader on a bucket in memory, and a live leader that makes no request. A clone under the same host names, and a rehearsal that adopts, each erased a live job.

**Cause.** Both wait for the live cluster to object, and it is silent.

**Why no fix exists.** Take two runs. In one, the live cluster is down, and a copy starts from its disks or its backup. In the other, the live machines are gone for good, and the same copy is their successor.
The copy has the same files, commands and bucket in both, so it acts alike in both. In the second it must erase deleted text, so it does in the first.

| attempt | why it fails |
| --- | --- |
| A longer wait | The outage may be longer still, and every change of leader would delay erasures that long. |
| Name the machine's or the boot's id in a claim | A cloned machine has the same machine id. A new boot or container has a new one, so a plain restart would stop erasures until an operator adopted, which is the rehearsal's case. |
| Have the old cluster release its claim | One that was destroyed cannot, and that is when a recovery is needed. |
| Have the copy make its own uploads, and leave the old ones | Deleted text would stay in the old ones after every true recovery. |

A key that can only read does tell the two runs apart, and the manual says to give a copy one.

**Tests.** `test_a_copy_erases_nothing_while_the_live_cluster_is_down` in `tests/bucket/test_only_copy.py`, an expected failure, and two "limit" cases in `spec/cases.py`.
