# W139: a leader or an executor that woke from a pause ended sound live chats

**Found by** the independent testers of clients and of the record of requests (models).

**How it showed.** After a leader was paused for 5 s, 6 of 6 chats at untouched machines were told that their text was not the output, though it was. A paused executor did the same to a chat whose step had moved.

**Cause.** The woken leader took its executors for lost, and gave every job to its own. Watchers took any new source of text for the newer one. A new leader gave a job to whichever executor claimed it first.

**Fix.** A leader that was paused, or has lost an executor, hands out nothing until a majority confirms it. Hand-outs are numbered in order across terms, and both watchers and leaders prefer the later one. See [the options](../ordering-hand-outs.md).

**Tests.** `test_woken_leader_breaks_chats.py`, `test_woken_executor_breaks_a_stream.py` and `test_draft_feed.py` in `tests/gateway`, and `tests/leader/test_returning_processes.py`.
