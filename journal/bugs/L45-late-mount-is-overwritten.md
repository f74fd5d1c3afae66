# L45: a disk that was mounted after its node had started was written over

**Found by** the independent tester of the operator's tools and stored state (a model).

**How it showed.** Nodes booted without their mounts and waited. Once the disks were mounted they joined as empty, set the real folders aside and
wrote over `identity`, also with `cluster.id`. 10 of 20 jobs were then denied. Under a running node, the mounted archive was overwritten.

**Cause.** A node looked at its folder once, and went on using paths. Its lock stayed on the hidden folder.

**Fix.** Before each open, rename or removal under `--data`, and ten times a second, a worker checks that `lock` is the file that was locked.
If not, it exits with status 1 and writes nothing. A waiting node also checks before each write that no member's files have been copied in.

**Test.** `tests/membership/test_folders_that_change.py`. Its three tests on nodes failed without the fix. The tester's script, with real mounts, passes.

**Cost.** A `stat` for each such call, a thread, and a Python audit hook in each worker, whose CPU was not measured. Removing `lock` ends a running node.
A mount can still fall in the moment between a check and its call.

**What went wrong on the way.** A tester of the fixes (a model) showed that an unreadable `identity` which read again just before its node joined
counted as a change, and ended the node. Such a node now waits to be started afresh.

**Options.** Checks in `storage/files.py` would miss a dozen calls that bypass it. Changing to the folder and using relative paths has no race, but SQLite
makes paths absolute again, and errors would stop naming the folder. Starting again in place would carry `--vouch` over to another disk.

The tester of the latest fixes (a model) found that the guard ended a sound node with `--data ../data` when its working folder was
removed. The path that it watches no longer passes through that folder.
