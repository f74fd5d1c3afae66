# J61: a job that kills engines before any output reached every server

This follows [the first fixes](J60-misjudged-health.md).

**Cause.** Such a job looks like a sound one that meets an outage first: each server fails it, and then fails everyone. So its losses lapsed after 7 s. As other jobs then showed
those servers to be failing, its attempts were refunded, and it went on for ever.

**Fix.** Make the experiment that tells the two apart. A loss now lasts whenever the server fails another job. A step with three open losses goes next to a server that has answered a request
made since the last of them, if any is at work. A sound job completes there. If none was at work, the step may try one such server later.

These are the servers lost in 80 s on a virtual clock, over eight seeds. Other jobs take about 1 s, and none of them failed.

| other jobs a second | of 12, before | after | of 60, before | after |
| --- | --- | --- | --- | --- |
| 10 | 12 | 4 | 7 to 14 | 4 to 7 |
| 1 | 5 to 10 | 5 or 6 | 6 to 8 | 6 to 8 |
| 0 | 6 to 8 | 6 to 8 | 7 or 8 | 7 or 8 |

With six servers of eight broken at once, no job failed in 100 runs, before or after. The first job took as long as before, within 0.3 s on average.

**A wrong guess** was that any output shows a server to be sound. One that refuses new requests may finish its old streams, and a sound job failed on that.

**Hung servers** were forgotten at a fail-over. They are now in the step's memo. The next executor goes on watching those that it holds, and counts the rest for their ten minutes.
It may always try one server, since it could never learn that the others had only been slow.

## The idle pool

In a nearly idle pool no other job shows which servers work. A job that kills engines and a sound one that meets an outage then give the same replies, so no rule over those replies can serve both.
Keeping the step to its first four servers would fail a lone, sound job about one time in five where six of eight are broken.

**Fix.** Control requests stand in for the other jobs (`routing/attempts/controls.py`). At a step's third loss, those servers and four untried ones are asked for one token, if they are idle.
If any answers, each loss on a server that did not is confirmed, even one that had lapsed, and the step goes next to a server that answered. The fourth loss is examined in the same way.
If none answers, nothing is concluded and the step asks no more, so servers that refuse such a prompt are treated as before.

| on a virtual clock | before | after |
| --- | --- | --- |
| Servers lost of 12 or 60, with 0 or 1 other jobs a second, if it kills at once or after 9 s (8 seeds each) | 6 to 8 | 4 |
| The same with 10 other jobs a second | 4 to 8 | 4 |
| Lone sound jobs that fail, of 100, with 6 servers of 8 broken; with 10 of 12 | 8; 30 | 0; 7 |
| Their mean time with 6 of 8 broken | 2.9 s | 1.6 s |
| The time to fail a job that 12 sound servers answer with 500, and its control requests | 8.9 s; 0 | 8.9 s; 14 |

| other options | why not |
| --- | --- |
| A probe that asks for a token | A probe holds no slot and learns no dialect. A side request does both, and is closed with its job. |
| vLLM's `/health` | It is outside the API that every server has. |
| Let an answered control request clear a loss | A server may go on answering for a moment before it dies, and its crash would then go uncounted. |
| Ask after every loss | A single 500 is common, and the next attempt nearly always settles it. |

**A wrong guess** was that an answered control request costs the step no time. The wish for a working server outlasted the next failure, and a job that fails everywhere took 11 s to fail.

**Limit.** A paid model is not asked, since nobody ordered that bill. One job seldom kills a hosted model's engine.

**Tests.** `tests/routing/server_health/test_misjudged_health.py`, and `tests/contract/operations/test_blame_on_a_cluster.py` on real nodes.
Two older tests took every request of the job for its poison, and now pass over control requests, which hold none of its text.
