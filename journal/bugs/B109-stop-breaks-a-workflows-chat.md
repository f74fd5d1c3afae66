# B109: a planned stop broke a workflow's chat

**Found by** the testers of clients and of steps.

**How it showed.** With steps of 3 s and `drain_s = 8`, as the runbook advises, SIGTERM broke the chat of a workflow that took longer than 8 s in all.

**The cause.** The job moves between steps, but the client's connection cannot, and the node closed it when `drain_s` ended.

**The choice.** Two promises conflicted. The node was to exit within `drain_s` + 4 s, and a chat with more than that left needs its connection for longer.

| Option | Outcome |
|---|---|
| Abort the connection, so that a proxy repeats the request and its id finds the job elsewhere | Written, never tested, and dropped. It cannot help a direct client, or a stream that has begun. |
| Wait for every chat, whatever `drain_s` says | Not built. One chat whose servers are down would hold a stop until its time-out. |
| Let `drain_s` bound each step of a chat under way | Chosen. A stop grows longer only while a chat gets on. |

**The fix.** During a stop, each chat of several steps, items or rounds follows its job, and each commit but the last begins the drain again.
A chat at one worker may need a partition at another, so the workers share the time of that commit as a datagram that nobody takes out. (A file in memory came first, but some builds of Python lack `memfd_create`.) The timer of last resort reads it too.

**The cost.** The bound on the exit now counts from the last such commit, if that is later than the signal. The chat's `timeout_s` bounds that, so the shipped unit and chart wait 900 s longer before they kill.
A step that needs more than `drain_s` with its wait for a slot still ends its chat with 504.

**Since streams can be resumed,** a client with the SDK adapter or an idempotency key goes on at another node. `test_with_the_adapter_chats_outlast_the_stop` shows that for plain and workflows' chats, streamed or not, running or queued. A default stop also [waits for a stream that flows](../planned-stops.md).

**What keeps it open.** A step can move with its stem, but a connection cannot. For any other client the node would have to stay, and it promises to exit within 30 s unless a stream flows, or within 4 s of a set `drain_s`. `test_chats_that_wait_for_a_slot_are_answered` is the expected failure.

**The other tests** are `tests/executor/test_stop_breaks_a_workflows_chat.py` and `tests/executor/test_restart_breaks_a_workflows_chat.py`.
