# C147: after a change to one node, a restart waited for the removed ones

**Found by** the independent tester of backups, recoveries and upgrades (a model).

**How it showed.** With its old file it asked for n2 and n3 to be started. They were, and exited at once.

**Cause.** A sole voter waits for every name in its file ([L7](L7-old-sole-voter-leads-alone.md)), and a removed node answered nobody.

**Fix.** Such a node answers for 2 s before it exits. Skipping the names that the disk saw removed is unsafe, since they may have been added again. So if those machines are gone, the node still needs its new file.

**Tests.** `tests/contract/membership/test_shrink_then_restart.py`.
