# T20: `keelhaul chaos stories` expected every stop to end within 30 s

**Found by** the independent tester who checked clients' records against the promises (a model).

**How it showed.** In `proxied-chats` with seed 770104 a stop took 33.2 s. In `overloaded-sessions` with seed 770103 the recorder killed a stopping node at 40 s, which broke 94 calls.

**Cause.** Since B109, each step that a workflow's chat commits begins the drain again. The check `exits` and the recorder counted from the signal.

**Fix.** `exits` still allows 30 s, now from the last commit of such a chat. No client sees that commit, so it is placed at the next step's first request or the chat's end, and at most 5 s after its model server's reply. The reply counts only if:

- the chat was open at that machine from its signal until then,
- its step is not the workflow's last, and
- it ended within 30 s of the signal or of the commit before.

The recorder kills a stopping node 40 s after the last such chat has closed. That is only its patience, and the check still judges the time.

**Wrong guess.** The first fix counted from the reply itself. In `overloaded-sessions` with seed 880203, on crowded cores, it then reported a stop that ended 31.2 s after a reply. The machine closed its chats 29.2 s after that reply, so its drain of 26 s had begun 3.2 s after it, while the chat was still open.
We took that for a slow commit, and allowed every commit 5 s. That was wrong too, as [a review](T19-review-of-changed-tests-and-promises.md) of the record found. The chat's second step of three had ended 3.1 s after that reply, and had begun the drain.
The chat ended before its third step was asked for, so the checker took the second for the last.

**Test.** `tests/chaos/test_prolonged_stops.py` tries each condition on both sides of the bound.
