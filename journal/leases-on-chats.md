# Leases on chats, and failures that outlast a leader

## Chats that ran on for nobody

After one node was killed under reasoning traffic, 19 chats with no idempotency key wrote 520,000 tokens that nobody could read. Only the process that served a chat knew that it had no key, and a job was cancelled only if that process said so.
Three mechanisms had grown around that: a loop that retried the cancellation, a search for a job whose submit was in doubt, and a delayed cancellation that two nodes kept. None of them covered the death of the process.

The job now records that it needs an attendant, and lives only while some process renews a lease on it. A lost message or machine therefore ends the job, and all three mechanisms are gone.

| option | why not |
| --- | --- |
| Cancel when the leader loses its link to the process | A link also breaks when a leader changes, and a proxy's repeat moves the chat to another process. |
| Use the subscriptions to live text as leases | A chat that is not streamed would make its executor send text. |
| Count any read of the job as attendance | A dashboard would keep the job alive. A caller who was told to read the job later may also come much later. |

The lease is 7 s, so that an election, a whole lease under the new leader and a sweep fit in 10 s. It is renewed every second, in one message for each process and partition.

The price is that a pause looks like a death. A process that is paused or cut off for 7 s finds its keyless chats cancelled, and their callers get that error. Before, they got a late answer.

Replies such as `stream_superseded`, and the 504 of a planned stop, promise that the job goes on. That promise must outlast the leader, so it is a record (`Unattended`). If the record cannot be committed in 3 s, the 504 says that the job may have been cancelled.

## A failure that was forgotten

An executor kept its outputs until they were committed, but sent a failure once and forgot the job. If the leader was lost just then, the next one ran the step again, although a live step must make only one request.
The count of a step's failed attempts could be lost in the same way.

Now the executor keeps a failure, and claims its job under each new leader, until it is told to drop the job. The leader says that at the commit, and no longer at the proposal.
A new leader holds such a failure back until all executors have claimed, because another executor may be running a later hand-out of the job.
