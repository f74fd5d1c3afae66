# J72: a live chat was silent while its step ran again

**Found by** the cluster benchmark.

**How it showed.** 70 s after five of 12 nodes were killed, 4 to 19 chats were open and had had no text for over 30 s. In one run a chat was still so after 130 s.

**Cause.** Their executor had died, and their own node had not. The step soon ran again, but the API dropped a second attempt's text, and compared the two answers only at the job's end.
So the client sat through a whole new answer, such as 2,000 tokens of the large model, only to get `stream_superseded`.
We had also suspected the queue, in which a late job yields for up to a minute. But the 55 such jobs that had ended had all begun again within about 2 s of the kill. Two more had not ended, so had no record.

Reading the code showed a second such silence. A 503 from the check of the key, as in a slow fail-over, ended a chat's text or a stream's drafts for good, while the job's reader rode it out.

**Fix.** The new text is compared as it comes. If it differs, the stream ends at once, and if it repeats all that was sent, the stream goes on. A chat keeps only a hash and its first 256 characters,
so a later difference shows when the new answer has caught up. A watcher now waits until its key can be confirmed.

`real --nodes 3 --workers 1 --node-cores 1 --kill 1 --scale 0.12 --warmup 35 --measure 60 --drain 10`, in turn, with `J72-silent-chats.patch`, which kills the busiest node and records the chats:

| `--rate` | longest silence before, s | after | superseded chats before | after |
| --- | --- | --- | --- | --- |
| 60 | 37 | 1.8 | 19 | 4 |
| 80 | 70, and still open | 1.9 | 12 | 9 |
| 80 | 70, and still open | 1.7 | 28 | 4 |

The fix should not change how many are superseded, and we did not look into that difference.

**What remains.** A step that runs again waits for a slot like any other, and its chat gets only heartbeats meanwhile.

**Test.** `tests/api/test_interrupted_live_text.py`.

**Cost.** The job may still be running when its stream ends in that error.
