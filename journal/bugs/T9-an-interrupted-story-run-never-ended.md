# T9: an interrupted `keelhaul chaos stories` never ended

**Found by** a look at the processes that test runs had left (a model).

**How it showed.** Two runs were still there 14 minutes after a SIGTERM, with only their model servers left.

**Cause.** An interrupt cancels every task, also those that watch the nodes. Only they took a node off the list of running ones, and the clean-up waited for that list to empty.

**Fix.** The node is killed and forgotten when its watcher ends, however that happens.

**Test.** `test_a_run_whose_tasks_are_cancelled_still_ends` in `tests/chaos/test_story_checks.py`.

**Cost.** None.
