# Keeping conversations at home

## The problem

On separate machines, agents found 68 to 93% of their prompts cached once runners were short of CPU, against 96% otherwise ([wall 8](one-pool-on-separate-machines.md#8-conversations-lose-their-caches-when-runners-are-short-of-cpu)). One patch had been tried, and had changed nothing that could be measured.

## Counting first

Leaders now count where each turn goes and why, and the dealer counts the slots that it moves.
One node and four runners of two workers served 120 conversations of 300 KB, about 18 turns a second, on 48 mock servers with prefix caches. The ideal is 99.2% cached.
Runners were stopped and resumed every 0.1 to 0.5 s, as a host that steals CPU would do. Two lost 50 and 70% of their time for 24 s. Then all lost 30 to 70%, and after 20 s more one was stopped for good. The machine was busy with other work.

Three things lost the caches, and mending any one leaves the others:

| cause | with two runners slowed | with all slowed |
| --- | --- | --- |
| The home was short of CPU, so it was spared | 41 to 43% of turns | 4 to 15% |
| A home that is short of CPU says that it has no room, and so was held to its share of the jobs | none | 9 to 23% |
| The dealer moved servers by the holders' lateness | 192 to 224 of 768 slots | 128 to 192 |

The third also fed the second. A holder that had lost servers was still home to as many conversations, so a different few of them left on each turn.

## What was built

- **A turn has a price for leaving.** It is the time that a server would take to read its prompt, at 40 KB a second, and only a request with earlier turns has one. The turn stays while that is more than ten times its home's lateness. It also waits up to 2 s for its home's verdict, and not 0.4.
- **The dealer knows the usual price,** from its own partition's jobs. Where that is high, it moves servers only once a holder runs 0.15 s late, which is near the cap of that signal. It also keeps an idle holder for longer.
- **Homes are weighted as slots are.** When a holder must be relieved, the same conversations leave it for good. A new dealer takes the weights over, where it used to even them out.
- **A turn whose executor is lost goes to its new home,** and not to the emptiest holder, so its prompt is read again once and not twice.

## Results

| cached, percent | before, three runs | only the leaders' rules, one run | all, three runs | all, with a key on each turn and 4 partitions, one run |
| --- | --- | --- | --- | --- |
| No runner slowed | 99.2, 98.5, 96.7 | 92.7 | 99.2, 95.1, 99.2 | 99.2 |
| Two slowed | 79.2, 78.9, 79.6 | 87.7 | 99.2, 99.2, 99.2 | 99.2 |
| All slowed | 79.2, 79.9, 83.9 | 88.0 | 97.5, 98.8, 99.2 | 98.1 |
| The 15 s after one is lost | 63.7, 79.8, 71.9 | 79.8 | 79.6, 86.1, 85.6 | 82.5 |
| The next 20 s | 71.3, 69.0, 75.3 | 93.0 | 96.3, 97.1, 97.6 | 96.6 |
| *First text at p99 with two slowed, s* | 9.1, 5.9, 6.1 | 3.8 | 0.6, 0.7, 0.9 | 0.8 |
| *Conversations that changed server after the loss, percent* | 72, 78 in the last two | 54 | 34, 36 in the last two | 47 |

The first pair ran in turn, and the others side by side on three cores.

- **More than a quarter of the conversations still change server after the loss.** No slot left a surviving holder, and under 3% of the turns left their homes. So the survivors' routers move the rest, presumably as the newcomers arrive. That was not looked into.
- **With all runners slowed, turns were refused in both versions:** 189 to 366 of about 900 before, and 226 to 344 of about 1,000 after. The leader's guard on CPU took the stolen time for an overload.
- **Turns with an idempotency key find their home,** since it depends only on their text. Their key still picks their partition, because a repeat with another body must find the first job. So their text is [stored once in each partition](text-stored-once.md#which-partition-a-turn-goes-to).

Replayed sessions of 385 KB on three nodes found 98.0, 97.9 and 97.9% cached with 1, 4 and 8 partitions, of an ideal 97.9 to 98.0%. The servers read 1.0 times the least tokens. Each is one run.

## Prompts that need no home

Every job of `real` is long enough to have a home, though none is ever repeated. So among 240 executors each of its outputs had a message of its own, in both directions.
Sending first-seen prompts to a partition's own holders had been [rejected](one-pool.md#the-walls-that-came-next), since a document would be read once for each partition. A leader now does so only for a tenant whose prompts it has watched hardly ever repeat.
It sees one repeat in P, so it multiplies its count by P, and needs 60 P jobs to decide. Clusters too small to have such holders never do it.

The price is one more reading of the first prompts of a tenant that begins to repeat, until about one in 20 P of its recent jobs is a repeat. A prompt that returns only after 32,000 to 65,000 others at that leader is not noticed.

One real leader of 12 partitions took 400 five-step jobs a second, with stand-ins for 240 executors. It had no followers, and the stand-ins reported the other partitions' jobs as an even load. These are three runs each, in turn.

| for each job | every job goes home | one-off prompts stay near |
| --- | --- | --- |
| CPU, µs | 1,000, 989, 868 | 915, 907, 830 |
| Reads; writes | 6.0; 6.6 | 3.6; 4.2 |

**So it saves 38% of the leader's reads and writes, but only 4 to 9% of its CPU.** Over a real network a write costs more, which was not measured.

Ranking 240 holders with eight calls of numpy took 58 µs a job, because each call's code had left the cache. With equal weights it now takes two.

## What stands in the way of a cheaper step

That leader makes about 490 Python calls a job, or 98 a step. Of 705 µs in its main thread, links have 220, `leader/` 145, the ledger and the log 135, and timers 90 counted with what they call. No function of ours has over 20 µs, but for reading and writing sockets.
A step takes one record, no task and no timer. In an executor on `real`, `routing/` has 37% of the CPU, `backends/` 22% and `executor/` itself 8%, in one profile.

- **Starting a step before its predecessor's commit** would cut the gap between steps to the reading of the stream, and would let a leader confirm outputs a few times a second. But a live step could then show text that rests on an output which a fail-over replaces, and a paid one could be billed twice. It was not built.
- **One link from each machine to each leader** would divide the remaining messages by the number of workers, at the price of a hop inside the machine. It was not built.
- **Conversations that begin with the same messages share one home,** unless they send a `prompt_cache_key`. Past that home's share they spread by load, and lose their caches. Hashing the first tool call too would part them, but every conversation's second turn would then read its first prompt again.
