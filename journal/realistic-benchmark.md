# A cluster benchmark with real servers' streams and agents' prompts

**Problem.** `bench cluster today` sends 16 tokens an event, inputs of 650 characters and no chats. Real servers send each token by itself, and agents' prompts are 4 to 100 KB.
So the benchmark hid what streams and text cost.

**Choice.** The default scenario is now `real`. Inputs are spread evenly on a log scale from 4 to 100 KB, and three offers in ten are live chats, whose text is verified like a job's.
Tenants were uneven already. A simulated server heeds a request's `stream_interval` as vLLM does, sending the first token at once, but every fourth ignores it. So asking for
longer events can gain at most three quarters of what it would on an ideal pool. Keelhaul does not ask yet.

Tests, the demo and the older scenarios keep 16 tokens an event. The older figures stay comparable, and the simulated servers took three times the CPU in `real`.

**Measured** at a twentieth of the scale (`--scale 0.05 --nodes 3 --warmup 25 --measure 25 --drain 1`), in turn, on three cores of a machine that was overloaded by other work.
"Now" has the fixes of this release's first bugs, and no work on speed.

| | 0.5.0 | now |
| --- | --- | --- |
| `today`: CPU a step, ms | 6.08, 5.34, 5.97 | 5.77, 5.85, 6.00 |
| `real`: CPU a step, ms | 10.8, 11.8, 11.5 | 11.3, 13.1, 13.6 |
| `real`: acknowledgement p99, ms | 58, 47, 98 | 62, 95, 133 |
| `real`: a chat's first token to its client, p50, ms | 5.5, 3.2, 6.8 | 5.9, 8.8, 8.7 |
| `real`: a chat's longest pause, p50, ms | 49, 51, 61 | 51, 74, 58 |
| The simulated servers' cores, `today`; `real` | 0.20 to 0.22; 0.55 to 0.63 | 0.19 to 0.22; 0.56 to 0.60 |

`real` looked 5 to 18% dearer than on 0.5.0, so it was run again on a later commit: 11.8, 12.7, 12.3 ms against 11.6, 13.1, 12.0. Reading 300 events in one process took
594 and 604 µs against 581 and 586 (a first pair was disturbed). So the new checks cost a few percent of the reading, and the rest is within this machine's noise.

**Limits.** Inputs are drawn from 500 sentences for each topic, so they compress better than real text, and they share no prefix. A server's writes fall on a grid of 10 ms, so the fastest
model sometimes puts two events in one segment.
