# Silence is not a fault

## The problem

0.7.0 took a request for stalled after four times its model's usual silence, which was often 3 s. It then sent a copy to any model, and the first to finish won.
Reports from others' fleets were tried on real processes, and three of them had this one cause:

| what happened in 0.7.0 | why |
| --- | --- |
| With `prefer: "quality"` and 600 s to spare, 3 of 3 hard questions got the small model's answer, and the large server became `failing`. | The large model thought unseen for 15 s. |
| 30 s of thought sent three requests to one paid URL, and 330 s sent seven. | The provider's comments did not count as life. |
| On a half-idle pool, 100 jobs took 289 to 365 requests. | A long prefill pauses its server's streams. Their copies' prefills paused more. |

Two limits broke long outputs as well. A stream with no `max_tokens` failed at 8,192 tokens, and any job failed 900 s after its acceptance.

## What was built

The old code had one state, `stalled`, which meant both "silent for too long" and "gets a copy". They are now two decisions, in `silence.py` and `copies.py`.
The second asks for evidence, of which there are four kinds:

| evidence | what it shows |
| --- | --- |
| Other unread prompts on the server | The silence is expected, for four times their predicted reading time. |
| Keep-alives, or gauges that count the request while the token counters rise | The server is working on it. |
| A copy on the same model that streams promptly | The server is stuck. Only this counts against it, and its other requests then get copies outside the budget. |
| A request for one token | Whether a model's only server is thinking or stuck, which nothing else can tell. |

The default time-out counts from the last token, keep-alive or commit. Executors tell the leader of progress every 120 s, so short jobs send nothing new.

## Results

The swamping test on real processes, with three orders of arrival, each run once on each release:

| | requests for 100 jobs | median job, s |
| --- | --- | --- |
| 0.7.0 | 343, 118, 239 | 78, 9.0, 22 |
| This change | 101, 102, 100 | 9.6, 8.3, 8.1 |

The change alone on the virtual clock, over six open worlds of each row. Gauges came later, and the router did not yet count KV memory.

| row | missed before; after | requests a step |
| --- | --- | --- |
| `agents-reasoning` | 30.8%; 21.6% | 1.55; 1.17 |
| `agents-mixed` | 34.8%; 32.6% | 1.33; 1.16 |
| `agents-short` | 27.1%; 26.9% | 1.08; 1.08 |
| `agents-sessions` | **37.1%; 42.8%** | 1.01; 1.00 |

Sessions got worse, by a ratio of 1.17 ± 0.08. The cause was not traced. That router let requests queue inside full servers, and a copy may have been their way out.

## What was tried, and what was not chosen

- **Keep-alives as an excuse for silence.** A hung server behind a proxy then kept a job with a short deadline for 60 s. They now only narrow the copy's models, so the last-moment rescue still works.
- **Keep-alives alone.** A chat that hid 54,000 tokens of reasoning on a server with no keep-alives got 12 requests, since each copy was closed after 120 s and made again. With gauges it gets one.
- **Gauges as proof for any silent request.** One request that hangs in a busy server is counted, and its neighbours raise the counters, so it would never get a copy. Gauges now spare the copy only if nothing else streams there, or the server has a queue.
- **Treating a server that refuses probes as wholly alive.** A wide job whose nine servers died was then stranded, in an existing fault test, because it relied on immediate copies. Such a server's requests still get a copy at once, on the same model. Only a live stream is left to wait.
- **Marking a server as hung once three jobs have been silent for 30 s.** Three hard questions look the same. The request for one token replaced this idea before it was built.
- **Leaving `max_tokens` out.** vLLM would then allow exactly the context. But some servers have small defaults of their own, and llama.cpp with context shift has no end. An estimate with a margin is sent instead.
- **Progress in the log.** A new leader would then know how long a job has been quiet. It would cost a record type, and its only gain is that a dead job fails sooner after a fail-over. The new leader starts the 900 s again.

## What it costs

A model's only server that is stuck, but answers probes, is now left after about 25 s. It used to be left after 3 s, and so was one that was thinking. If all its slots are full, no request for one token can be sent, and its steps wait for their deadline or for 300 s.
A live stream can still be cut by the margin on its limit, if it needs nearly the whole context.

## The rules in 0.8.0

[The manual](../docs/routing.md#silence) gives the outline. These details matter only to someone who changes the code.

A request that has been silent for 3 s reserves no tokens, but keeps its slot. It is **overdue** after four times its model's usual silence for such a prompt, or after 12 s if that is not yet known.
The other prompts that its server has to read add up to 120 s to that.

A step whose requests are all overdue gets a **copy**, up to three requests in all, and the first to finish wins. These rules hold until the silent server is `failing` or `down`:

| rule | detail |
| --- | --- |
| A copy goes to the same model or a stronger one. | A weaker model gets it only at the last moment at which that model could still meet the job's `deadline_s`, or else 80% of its time-out. |
| A request that is being worked on gets no copy, except to save its deadline. | Keep-alives, such as SSE comments, show that for 60 s. Gauges show it for as long as the server counts all its requests, and its token counters rise while no other request streams. Both count as progress for the job's time-out. |
| A copy never goes to a paid model. | A paid request is closed and made again only after 900 s with no keep-alive, or after 300 s in the middle of its text. |
| Copies share one budget: 5% of requests, and one more every 50 s. | If a copy streams promptly while the first server sends nothing at all, that server is stuck. Its other requests then get copies outside the budget. |

A server that has only silent requests is asked for one token, unless it is paid or runs the pool's only model. If it cannot write that within 20 s, it becomes `failing`.
