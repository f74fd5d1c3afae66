# T20: `keelhaul chaos stories` expected every stop to end within 30 s

**Found by** the independent tester who checked clients' records against the promises (a model).

**How it showed.** In `proxied-chats` with seed 770104 a stop took 33.2 s. In `overloaded-sessions` with seed 770103 the recorder killed a stopping node at 40 s, which broke 94 calls.

**Cause.** Since B109, each step that a workflow's chat commits begins the drain again. The check `exits` and the recorder counted from the signal.

**Fix.** `exits` still allows 30 s, now from the end of the last reply that a model server finished for such a chat. That is never later than the commit. The reply counts only if:

- the chat was open at that machine from its signal until then,
- a later step of the chat was asked for, so it was not the last, and
- it ended within 30 s of the signal or of the reply before.

The recorder kills a stopping node 40 s after the last such chat has closed. That is only its patience, and the check still judges the time.

**Test.** `tests/chaos/test_prolonged_stops.py` tries each condition on both sides of the bound.
