# Carrying drafts to their watchers

## The problem

A first token should reach its client within 50 ms at p99, from any node, with 5,000 streams open.
[The first design](agent-jobs.md#drafts) gave each watcher its own long poll to the leader, and measured 440 ms. To protect the leader,
a process made at most 800 polls a second, so at 5,000 streams later text came up to two seconds late.

## The 440 ms was mostly the benchmark

It had one process for all clients and one for the server, and each was full. `benchmarks/draft_latency.py` now spreads both over
several, and prints its clients' own lateness (about 1 ms at p99). With it, the first design gave 20, 57 and 129 ms.
We learned this only after building the second, which was the wrong order.

## The design

A process has one feed for each partition. It subscribes its watchers in batches, renews each every 3 s with its position, and keeps one
poll waiting at the leader. So the leader's cost follows the number of processes and pieces, and not of watchers. All of the state is
soft: a lost answer or a new leader shows as a wrong count of answers, and everything is renewed.

| option | verdict |
| --- | --- |
| Push from the executor to the watcher's process | It spares the leader, but runners have no connections to each other, and a job changes executor. Not built. |
| Push from the leader | New messages at every layer, and a second hop for runners. Calls already have both, with fail-over. Not built. |
| One copy of a job's text in each process, shared by its watchers | A late watcher could be sent a step that is already committed. Not built. |
| Polls 6 ms apart | A first token waited for the gap and then for a round trip. Side by side at 3,000 streams on a crowded machine, its p50 was 34 ms. |
| **The leader holds a poll for 10 ms, unless a first token has come** | 28 ms in the same run. The p99s, 165 and 177, were the machine's. |

Later text takes turns, both where it is read from the server and where it is written to the client. A stream that waits for its turn is
read in batches like an unwatched one, so a chunk for every token does not reach the leader. A job that nobody watches runs none of this.

## How many turns

Three nodes of one worker on a 32-core machine that ran nothing else, 5,000 streams of 20 s with 4 chunks a second, three runs each.
The rate is for one process, from when it is calm to when it is late.

| drafts a second | first token p99, ms | later tokens p50; p99, s |
| --- | --- | --- |
| A poll for each watcher, 800 (`6436dbe`) | 20, 57, 129 | 0.79, 0.80, 0.81; 2.1 to 2.2 |
| A feed, 8,000 to 500 | 115, 69, 81 | 0.31, 0.19, 0.26; 2.4 to 2.9 |
| 3,000 to 1,000 | 60, 49, 60 | 0.56, 0.47, 0.56; 1.5 to 1.7 |
| 1,200 to 1,000 | 50, 31, 41 | 0.95, 0.93, 0.94; 2.1 |
| **4,000 to 1,200** (`c7b2921`) | 53, 40, 33 | 0.57, 0.56, 0.49; 1.4 to 1.6 |

The last three rows ended all streams at 45 s, after the last first token. The aim was met in two runs of three, and the gain over the first
design is within its range: what is sure is that later text comes about a third sooner. A fixed 4,000 at the source and 8,000 at the client was
tried first, on a crowded machine: the nodes filled, and a quarter of the jobs were refused.

**At this size the limit is not the drafts.** Those streams mean 250 new jobs a second, each with three new connections, and the three
workers are 72 to 95% busy even with the fewest drafts. A first token crosses about eight turns of such loops. The feed decides how
the little that is left is spent, and we spend it on first tokens.
