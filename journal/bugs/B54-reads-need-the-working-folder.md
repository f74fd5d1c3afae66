# B54: ended jobs gave 503 once a node's working folder was removed

**Found by** the independent tester of the latest fixes (a model).

**How it showed.** A node with `--data ../data` ran on after its working folder was removed, but some reads of
ended jobs got 503.

**Cause.** `database._open` makes the path absolute for each new reader, which needs the working folder. Two other things needed it too.
A reload of a relative `--config` was refused, so a revoked key went on working. And a node that starts itself again, as after a change
that was called off, ran its first command line with its relative paths, and exited.

**Fix.** `--data`, `--config` and the paths in the file are made absolute once, with each `..` taken out. A node starts
itself again with the command that starts its workers.

**Test.** The three tests named `..._without_a_working_folder` in `tests/membership/test_folders_that_change.py`, which failed without the fix.

**Cost.** If the working folder is renamed, a reload now looks for the file at its old place.

**Why `absolute()` is not enough.** It keeps `release/../data`, which leads nowhere once `release` is gone. `resolve()` would freeze a
link to the config file, which Kubernetes and many deployments turn to a new file before a reload.

**What went wrong on the way.** At first all before the last `..` was resolved, so `current/bin/../keelhaul.toml` stayed with the old release after `current` was turned, as
a tester of this fix (a model) showed. `test_an_anchored_path_keeps_the_links_that_it_does_not_leave` now has that case, which failed before.
