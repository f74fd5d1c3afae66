# J61: a job that kills engines before any output reached every server (partly fixed)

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

**What remains.** In a nearly idle pool no other job shows that a server is dead. Keeping the step to its first four servers would fail a lone, sound job about one time in five where six
of eight are broken. Only a request of our own could tell the two apart, and a hosted model would bill it.

**Tests.** `tests/routing/server_health/test_misjudged_health.py`. The case of an idle pool is expected to fail.
