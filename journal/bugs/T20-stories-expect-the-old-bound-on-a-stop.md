# T20: `keelhaul chaos stories` expects a stop within 30 s (open)

**Found by** the independent tester who checked clients' records against the promises (a model).

**How it shows.** In `proxied-chats` with seed 770104 a stop took 33.2 s. In `overloaded-sessions` with seed 770103 the recorder killed a stopping node at 40 s, which broke 94 calls.

**Cause.** Since B109, each step that a workflow's chat commits begins the drain again. The check `exits` and the recorder count from the signal.

**Why it is open.** The check should count from the last such commit, and no later. That adds an excuse to the checker, so it needs a second reader.
