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

At first every lapse cancelled the job. That broke the promise that a pause costs only time, since a node that was paused for 12 s found its chat cancelled.
A dead process closes its links, and a paused one does not. So if any process has fallen silent since the last renewal, the job is taken from its executor, which stops the tokens, and is cancelled only 60 s later. A machine that loses power is treated like a paused one.
Starting a new job when the process wakes was the other option. It would keep each chat's request in memory, and run committed steps again.

**The aim of cancelling such a job within 10 s is not met, on purpose.** At 10 s a leader cannot tell a lost machine from a 12 s pause, and a cancellation is final.
A new job could not stand in for it: a stream has already sent the job's id, which a stored response and a tool call's id also name. Suspending costs no tokens, only the job's place in its tenant's share for a minute.

We measured both choices, with four keyless chats at a node that was paused for 12 or 30 s, as a leader and as a follower. When a lapse cancelled the job, all 16 chats ended in `cancelled`. With suspension none did, though 4 broke for the reason below.
So the 10 s would cost every such chat its answer, to free a place in a share a minute sooner. A process that is killed on a machine that stays up does close its links, and its chats are cancelled after about 7 s.

That run showed that **a short pause cost more than a long one.** After a pause of 5 s, 8 chats of 8 ended in `stream_superseded`. The job's next executor waited 1 s for the chat's text, which only the paused process had, and then started the step again.
A keyless chat has one reader and no second copy, so that new start either breaks the chat or is for nobody. Such a step now waits for its reader until the leader suspends or cancels the job. After pauses of 3, 5, 8, 12 and 30 s, all 40 chats were then whole.

Tokens did leak in another way. A live chat with no key runs in the process that took it, and a cut-off process keeps its steps for 20 s in case it is the leader that is missing.
With four chats at a follower, a leader or a runner that was then cut off from the other machines, the server wrote its last token 24.0, 21.4 and 23.8 s later.
A process that gives up on a chat now stops the step too, if it runs that step and has no leader. The last token then came after 8.2, 9.0 and 9.0 s, in one run of each.
A paused process's own request stays open, and its server writes on until the socket is full. So does one that another worker of a cut-off machine made, for those 20 s.

A node that was killed, restarted and given the lead back kept its orphans alive for 12 s, because each new leader granted a whole lease. After a planned hand-over the lease is now 4 s.

Replies such as `stream_superseded`, and the 504 of a planned stop, promise that the job goes on. That promise must outlast the leader, so it is a record (`Unattended`). A node that lags does not wait for that commit, since waiting 3 s made its chats end over 10 s after their jobs. Its 504 says that the job may be cancelled.

## A failure that was forgotten

An executor kept its outputs until they were committed, but sent a failure once and forgot the job. If the leader was lost just then, the next one ran the step again, although a live step must make only one request.
The count of a step's failed attempts could be lost in the same way.

Now the executor keeps a failure, and claims its job under each new leader, until it is told to drop the job. The leader says that at the commit, and no longer at the proposal.
A new leader holds such a failure back until all executors have claimed, because another executor may be running a later hand-out of the job.
