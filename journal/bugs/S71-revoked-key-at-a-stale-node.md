# S71: a revoked key read jobs at a node that was down for the edit

**Found by** an independent tester (a model), on real nodes.

**How it showed.** A key was taken out of every running node's file. A node that had been down came back with its old file, and gave jobs' text to that key until somebody reloaded it.
A runner or a node that missed the reload did the same.

**Cause.** Each machine judged keys by its own file.

**Fix.** Keys are [committed](../committed-settings.md), and a process honours one only while it has confirmed its copy within 4.5 s. A wait or a stream checks again before it sends text.
A file that still has a removed key cannot bring it back.

**Test.** `test_a_node_that_was_down_for_a_keys_removal_never_honours_it` in `tests/settings/test_on_a_cluster.py` fails on `bb4a049`. The two tests after it cut a node and a runner off, and pause a runner.

**Cost.** With no majority in reach, a request that needs only a key, such as the list of workflows, gets 503 too.
