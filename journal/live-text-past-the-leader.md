# Live text goes past the leader

## The problem

An executor sent drafts to the leader, which held them for each watching process to poll. Both ends took turns that slowed as CPU ran short, and each piece then cost
a task's wake-up, a new task and a shield. Tokens came over 100 ms late, and the leader handled all of a partition's live text.

## The roofline

A stream of 3 s that is at most 50 ms late takes about 67 reads and 67 writes. Their system calls were 14% of a chat's CPU in our profile, and decoding its events 4%.

## The options

- **Executors connect to every watching process.** Runners would need a port, and links would grow with the square of the processes. Not built.
- **Use the links that exist.** Every executor already dials every node. A node's keeper of the partition is one hop away, and its siblings and the runners are its guests. Built.

Subscriptions still go through the leader, which knows a job's executor and tenant. Watchers' numbers are drawn at random. Counted from 0, a restarted process would have been
sent the text that its predecessor had asked for, which may be another tenant's.

## Each lever alone

Chats had prompts of about 53 KB and 290 tokens, from a mock server. Each pair ran side by side on busy cores, once, so compare only within a row.

| change | CPU a chat, ms | tokens late, p50 and p99, ms |
| --- | --- | --- |
| Pushing in place of polling; three nodes, 100 streams | 21.7 to 22.4 | 40, 89 to 37, 84 |
| Writing each piece without a task, with the archive's changes of the same hour; one node, 100 streams | 18.5 to 16.2 | 21, 66 to 21, 67 |
| 0.5.0 to all of it, with streams read on one tick; one node, 200 streams | 12.0 to 10.2 | 104, 245 to 28, 53 |

The first row shows nothing, and could not: the one executor in use was in the leader's process. The gain is for clusters whose executors are elsewhere, and was not measured alone.
In the last row clients got 70 events a chat in place of 29. The first token came 19 ms later than in 0.5.0, probably because a busy node's commit cycle is now longer.

## Three nodes against one

| | one node | three | ratio |
| --- | --- | --- | --- |
| `keelhaul bench cluster live-chats`, ms a chat | 18.8 | 26.9 | 1.43 |
| The mock's chats, at 200 streams | 9.6 | 16.9 | 1.77 |

The target of 1.5 holds only for small prompts. With large ones, replication, links and the log take 18 to 37% of each node's time, and subscribing to and receiving drafts 2 to 4%.
