# B54: ended jobs gave 503 once a node's working folder was removed (open)

**Found by** the independent tester of the latest fixes (a model).

**How it showed.** A node with `--data ../data` ran on after its working folder was removed, but some reads of
ended jobs got 503.

**Cause.** By reading, `database._open` makes the path absolute for each new reader, which needs the working
folder.

**Fix.** None yet. The command should make `--data` absolute once, as `guard_folder` does for itself.

**Test.** `test_ended_jobs_are_read_without_a_working_folder` in
`tests/membership/test_folders_that_change.py`, which is expected to fail.

**Cost.** None.
