# Streams under faults: the aims, and what stands in the way

**Problem.** We set out to let a stream survive any one failure. [Continuing](continuing.md), [resuming](resuming-streams.md) and [planned stops](planned-stops.md) were each measured alone, and the misses that a lost machine costs had never been measured.
The methods and figures are in [the benchmark's page](../benchmarks/live-streams.md). All runs had four cores or fewer, so none was at the cluster's peak load.

| aim, on servers that can continue | result |
| --- | --- |
| No chat breaks when a server is killed or hangs | Met: 0 of 145. |
| Nor when an executor is killed or paused, its own clients included | Met: 0 of 191 with the adapter. Keyless chats at a paused node did break, until [this fix](leases-on-chats.md). |
| Nor in a redeploy of every server and node | Met with three servers or more for each model: 0 of 2,953. **Missed** in smaller, busier pools: 10 of 4,819, and 31 of 2,867. |
| A pause of 1 s after a kill, and 4 s after a hang | Met after a kill, at 0.9 s. After a hang the worst was 4.1 s, which includes reading the prompt again. A paused node's own clients wait out its pause. In redeploys the worst pauses were 3 to 23 s, probably in a wait for a slot. |
| A rolling restart breaks no long chat, and wastes under 20,000 tokens | Met: 0 of 60, and 300 tokens. |
| Under half of the steps start again when the busiest of three nodes is killed | Met. That node ran at most 42% of them. |
| 0.5 points of extra misses on `real`, with five of 12 nodes killed | **Missed:** 0.7 and 2.2 points. |
| 1 point on `agents`, among the jobs that are open at a death | **Missed:** 7.5 ± 2.7 points, of which lateness is 4.1 ± 0.9. |

## Redeploys

No stop broke a chat in three runs. The chats that broke ended in `unusable_output`, as one does whose server dies and that no other continues.
The pool that broke 31 had one large server, with 32 slots, and a stream cannot outlast its model's only server. The pool that broke 10 had two, which were killed 3 s apart.
A step rules out the server that it left, even once that is back (`Continuation.left`). So one that still waits for the second server when that dies has none left. That is our reading of the code, and we did not trace these chats. Letting a step return to a server that has come back is the next thing to try.

## `real`

| seed | wrong | late | failed, refused or unfinished | of which `stream_superseded`; refused |
| --- | --- | --- | --- | --- |
| 1, with no death; with five | 313; 311 | 78; 86 | 39; 55 | 11; 0 |
| 2 | 293; 291 | 82; 101 | 32; 83 | 12; 30 |

The wrong answers that 0.6.0 [added](performance-of-0.6.0.md#five-nodes-killed) do not show at this scale. Two things are left.

- **A live text has one second copy,** which is made for the loss of one machine. Five deaths at once can take both the client's node and the copy's. We take that to be why chats broke, which alone costs 0.35 points, but we did not trace them. Six copies would rule it out, at five times the copying.
- **The nodes' CPU.** The runs kept their four cores about 90% busy, and seed 2 shared them with tests when its nodes died. We cannot say how much of its refusals and lateness is the cluster's own.

With about 3,300 jobs a run, chance alone can move a difference by up to 0.8 points. So two pairs cannot resolve 0.5 points, although the broken chats are certain.

## `agents`

19 of the 21 late jobs were reasoning jobs, of 289 that were open at a death. With no death, 1 of 283 was late.
**Unfinished reasoning cannot be continued** [safely](continuing-after-reasoning.md#what-cannot-be-done-safely), and a step that is not live has no second copy. So a death restarts about a third of the open steps, and one that had run for long then misses its deadline.
No session was late or failed. Wrong answers rose from 91 to 108, which chance can explain. At five times real speed, a fail-over also counts for five times as long.
Reaching 1 point needs a copy of every long step's progress on another machine, and servers that can go on from half a thought.

**Two wrong turns.** The first run ended 6 calls with `stream_superseded`, among 149 jobs. The simulated servers ignored a stem's reasoning, as SGLang does, and now read it.
The next killed a node every 30 s, so long jobs met several deaths: 12.3% were late, against 0.5%. Two of its calls still ended with `stream_superseded` in 16 deaths, and we did not find out why.

Open world 2 was tried too. It was overloaded with no death, with 34% late, and its run with deaths crashed. Under uvloop, anyio raises `AttributeError` if a peer dies just as it connects, which the adapter does not take for a network error. The script now uses asyncio's own loop.

## The older chaos check on stops

`exits_cleanly` kills a node 30 s after SIGTERM, but a default stop may wait 15 minutes for a step of over 4,096 tokens that cannot be continued. In that check's world such steps are 0.28% of all steps and 5.5% of the tokens, so it could fail a sound cluster.
Its clusters now set `drain_s = 26`, for which 30 s is still the promise. The check `exits` of the stories covers the default.
