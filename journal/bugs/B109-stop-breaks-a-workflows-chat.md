# B109: a planned stop breaks a workflow's chat (open)

**Found by** the testers of clients and of steps.

**How it shows.** With steps of 3 s and `drain_s = 8`, as the runbook advises, SIGTERM breaks the chat of a workflow that takes longer than 8 s in all.

**The cause.** The job moves between steps, but the client's connection cannot, and the node closes it when `drain_s` ends.

**Not fixed.** Two promises conflict here. The node must exit within `drain_s` + 4 s, and a chat with more than that left needs its connection for longer.

| Option | Outcome |
|---|---|
| Abort the connection, so that a proxy repeats the request and its id finds the job elsewhere | Written, never tested, and dropped. It cannot help a direct client, or a stream that has begun. |
| Let `drain_s` bound each step of a chat under way | Not built. It gives up the bound on the exit, from which supervisors' grace periods are set. |

**The tests,** expected to fail, are `tests/executor/test_stop_breaks_a_workflows_chat.py` and `tests/executor/test_restart_breaks_a_workflows_chat.py`.
