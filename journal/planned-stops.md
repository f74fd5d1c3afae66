# Planned stops that throw nothing away

**Problem.** On 0.7.0, a rolling restart with default settings broke 60 of 60 long chats, and threw away 2.2 million tokens. A stop gave every step and stream 26 s.

## Handing a step over

A stopping executor sends a step's text with its `Release`, and the leader passes it on with the next `Assign`. Nothing is stored. If that leader is lost in between, a live step gets its stem from its watchers, and any other starts again.

The risk is that a request, once closed, cannot be opened again. If no server continues the text, the hand-over has destroyed what waiting would have saved.

| how to know | verdict |
| --- | --- |
| Probe each server before its first step | Every pool would pay for a rare event, and first tokens would wait. |
| Start the next attempt first, and close the old one once it flows | Two executors would run one job, which the hand-outs exist to prevent. |
| **Rehearse the checks on the step's own server, while it runs on** | Built, for steps past 4,096 tokens. It is one short request at a time beyond that server's slots, and its cache has the prompt. It shows nothing of the next executor's servers, so in a mixed pool a moved step can still start again. |

A shorter step is not rehearsed. It runs until the time is up, and is then handed over on the chance that its text can be used.
A step whose client is on the stopping machine stays, since the stop waits for that client anyway.

A stem that nobody has seen is dropped after an output, or after a fault that it may have caused. Otherwise a second attempt for a low score would repeat the poor text.

## Moving once

The leader prefers an executor that is under half as old as the one that stops. The first machine of a rolling restart has no such executor to give to, so its steps may move twice. Waiting for them instead would break the promise of 30 s, and a second move costs only another reading of the prompt.

## Waiting

The stop ends 12 s after the last sign of work that is worth it, and all of a machine's workers share that time. A client's node cannot see hidden reasoning, so it asks the job's executor whether its server still sends.

A chat that is not streamed, or that waits for a slot, does not prolong a default stop, which is promised to end in 30 s for all else. So [B109](bugs/B109-stop-breaks-a-workflows-chat.md) stays open for clients that cannot resume. [W215](bugs/W215-a-planned-stop-committed-poor-drafts.md) is about finished outputs that wait for a judge, which can now move too.

## Results

`benchmarks/planned_stops.py`, at 50 tokens a second with no `drain_s`. One run of each, side by side on three shared cores. About 408,000 tokens were in progress when the restart began.

| the outputs | chats broken | tokens wasted | calls that moved once; twice | the three stops took |
| --- | --- | --- | --- | --- |
| Text | 0 of 60 | 290 | 29; 1 | 737; 10; 3 s |
| Reasoning, and 500 tokens of text | 0 of 60 | 0 | 0; 0 | 766; 1; 1 s |

The first stop lasts as long as its longest client's stream, and by then little is left for the other two. So these runs test the wait much harder than the choice of executor.

`stream_survival.py redeploy` broke none of 1,068 chats at 6 a second. At 12 a second, three runs were ended by our own time limits before they gave a count. In the one that we looked at, the three large servers were crowded, and stops took 28 and 52 s. [Later runs](../benchmarks/live-streams.md#everything-is-redeployed) at that rate and above did finish.

An independent tester (a model) found that in a small, mixed pool, a live step fails if the one other server of its executor cannot continue, though others' servers could. The step would have to move, and remember the servers that refused it. That is not built.
