# Telling later text from earlier

Two executors can stream text for one job, if one of them was paused or cut off ([W139](bugs/W139-woken-process-ends-live-chats.md)). A watcher must know which to follow.

| order by | verdict |
| --- | --- |
| The hand-out's number, as it was | A new leader counts on from the claims that it hears, so it may reuse a number. |
| The term of the executor's present leader, then the number | A stale executor that attaches first to a new leader outranks the one that is streaming. |
| The number, with each term starting above all earlier ones | Chosen. Claims and orders keep their shape. |

That alone is not enough. A deposed leader's new hand-out is later than the one that it made first, and which its successor has left in place. So a leader
takes a read index after a pause or the loss of an executor, and hands out nothing until it is confirmed. Taking one for every hand-out would add a round trip to each turn of an open job.

A stale executor may speak while its successor is still thinking, so the successor announces its hand-out with an empty piece.

A stale executor may also have finished. Its output would win the step before the streaming executor had attached, so a new leader holds live jobs' outputs until the claims are in.

**Costs.** Replacing an executor takes one more round trip. While a connected executor does not answer, a live chat that ends just after a change of leader ends up to 1 s later, or 5 s for a distant runner.
If an earlier hand-out wins the job back because the later one's executor was lost too, its text counts again once the new leader has settled and the watchers have renewed, within 3 s more ([J105](bugs/J105-stream-ignored-its-executor.md)).
