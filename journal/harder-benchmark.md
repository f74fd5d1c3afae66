# A harder routing benchmark

## The problem

Release 0.3.0 beat its rivals in our benchmark, yet on outside workloads it lost in three cases: real
text with no scores, long prompts with prefix caches, and overload that lasts. The benchmark had none of
them, so no change to the router could have been rewarded for fixing them. Its four held-out worlds had
also been used to diagnose the router, which made them tuning worlds.

So the benchmark changed first. Six new held-out worlds were committed in `a5ee63a`, before any router
had run in them. Their author had read the router's interface, dispatch and choice of server, which
rivals share, but not its planner or its learning. Only each world's `jobs_per_minute` was set afterwards.

## Does it now show the losses?

Release 0.3.0 on the held-out worlds, with at least 20,000 jobs a case:

| Case | Found |
| --- | --- |
| Real text, 70% load | Misses 40.9% (GSM8K) and 50.7% (MMLU-Pro), with exactly one request a step |
| The same when a model gets worse | 62.0% and 57.8% |
| Useless scores, against none | 2.0 and 2.6 points worse, with 32% and 23% more requests |
| Scores of AUC 0.58 | 0.3 and 0.7 points worse |
| Scores of AUC 0.70 | 3.5 and 1.6 points better |
| Long prompts, 70% load | 33% and 42% of prompt tokens cached; misses 33.8% and 33.2% |
| Three times capacity for ten minutes | Misses 67.7% and 61.3%; the longest tenth 83% and 85% |
| 20,000 labels | Between 0.5 points better and 0.1 worse |
| One bad server | It keeps 0.87 to 1.18 of a peer's traffic |
| `prefer: "speed"`, which 0.3.0 ignores | 2.0 to 4.3 times the first model's mean job time |

## Real text

A recording holds one output for each model and question, but agreement needs several attempts.

| Option | Verdict |
| --- | --- |
| The same text at every attempt | Two drafts from one model would always agree. It remains for MMLU-Pro's large model, which has no peer. |
| Perturb the text and redraw its answer | The agreement would then be our own assumption. Not built. |
| **A simulated model takes the outputs of two or three recorded ones of like skill, in turn** | Chosen. Different models share fewer mistakes than one model's samples, so agreement looks better here than it is. |

Questions are split four ways by a checksum of the prompt: tuning or held out, and warm-up or measured.
That leaves about 330 GSM8K questions for a run, so each recurs many times, and a router that learns from
words could memorise some. A job's input lists all its questions, which blurs that but does not end it.

We first gave these jobs the usual 600 servers. They are so short that capacity came to 99,000 and
248,000 jobs a minute, and one run measured up to 29,000 jobs. The pool now has about a third of the slots, and its
capacity was scaled from those figures, not searched for again.

## Caches

One class serves the virtual clock and the server processes. It hashes the prompt's real text in blocks,
so a shared prefix or a conversation is found with no help from the traffic generator. Blocks are
touched last to first, so whatever survives eviction is a prefix and a lookup is a binary search. That
matters because rivals look into every server's cache at every step.

Prefill that slows the batch could have cost an event for each prompt. But prompts are read back to
back, so a server's future is one slow stretch and then full speed, and its token clock has a closed
form. Outputs are not cached: the next prompt puts an output where the instruction was, so a real server
could not reuse it either. Running requests take no cache memory here, which is too kind.

A follow-up quotes a made-up reply, not the real one. Otherwise each router would face different traffic,
and jobs could not be compared in pairs.

Rivals see each cache's true contents, as llm-d and Dynamo do through cache events. Ours must infer them.

## Comparing with a release

| Option | Verdict |
| --- | --- |
| Run the release's own benchmark | It has none of the new cases. |
| The old router on today's interface module | Breaks as soon as a signature changes, and `failed` changed within the hour. |
| **The whole old package under another name, behind an adapter** | Chosen. Before the router's choices changed, the two gave the same misses and times in four worlds. |

The release's results are kept on disk. A key made from the source would go stale at every edit, so the
key holds the figures of a 30 s run in that world. It misses changes that only a longer run would meet.
CPU time is not worth keeping: one run cost the router 351 and 543 µs a step, minutes apart, as other
load on the machine changed.

## Cost

The engine and the worlds take about a third of a run, with a flat profile, so we left them alone. We
saved by sharing one warm-up among a world's seeds, and by counting a case's 20,000 jobs over its
worlds. One world's row thus rests on as few as 3,300 jobs, where a difference under a point may be noise.
All held-out cases cost the release 47 core-minutes on a busy machine.

Rivals got 4 to 12 tries for each case, where the last search took 64 core-hours, and
[that search](fair-test.md#rivals) showed that stopping half way left the best rival up to 5.4 points weaker.
A narrow win over a rival here is therefore no win. Running `prepare_rivals.py` again tunes further.

## A side effect

Simulated models used to stop at exactly 8,192 tokens and report `stop`, which a careful client takes for
a cut. They now wrap up by 8,000. Seeded runs therefore differ from earlier ones: 0.3.0's misses moved by 0.2 and 0.3
points in the two old worlds that we checked.
