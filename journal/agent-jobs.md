# Agent jobs

## The problem

A job was a fixed chain. A revision ran although its check had passed, no test or tool could run between steps, and
nobody saw a token before its step was committed. All three had to be added without a new way to lose or repeat a step,
and without slowing the jobs that use none of it.

## Steps that need no server

| option | verdict |
| --- | --- |
| The ledger derives skips, with no record | Every replica would unpack every output, and a version would no longer be a count of records. Not built. |
| The leader settles them | It keeps text packed, and is the scarcest process. Not built. |
| **The executor settles them, and commits an ordinary output** | No new record, and the rule of one output for each step already covers them. It costs one commit each. |

The router is told only of the next step that needs a server. It sees the skips as it passes them, and weighs each later
conditional step by how often that workflow's kind has run.

A script (`benchmarks/routing/skipping.py` in f0b1078) ran the same arrivals with and without the skip. On three seeds, misses fell from 11.0, 10.9
and 11.9% to 7.5, 8.5 and 8.8%, and the mean from 27.9, 28.3 and 26.7 s to 22.6, 23.1 and 21.7. The check's error rates are assumed. We
did not separate what comes from freed slots, from sound work that no revision spoils, or from the router knowing of the skips.

## Appends

An append is a record, and the leader orders it with the job's outputs. The hard part is which record ends the job: a bare
close can race with the last output, whose executor believes that more may come. So for open jobs the leader, which knows all
that it has proposed, sets `last` itself.

Telling a running executor of new steps would save a hand-out, but needs a new message and a rule for claims after an election.
Instead an executor lets an open job go after the last step that it knows, and the leader hands it out again if there are
more. A stale view is harmless, since a step depends only on earlier ones. The price is that a deadline which an append
renewed reaches the router only then.

The seeded simulator has a workload with rival and repeated appends. Two planted bugs showed what it can see. Trusting the
executor's `last` failed 30 of 40 schedules. An executor that forgets a job without saying so passed all 40, because the
workload's open jobs timed out after 2 s and hid it; with long time-outs it fails 4 of 40. That change also found a real bug
in 2 of 760 schedules: an append got `conflict` for a job whose end was only proposed, and might yet be lost. A refusal now waits
for the log to commit.

## Drafts

A watcher may be at any node, and its job's executor at any other. The one process that both can always find is the leader.
So the executor sends text to the leader, only while somebody watches, and a watcher long-polls the leader with its position.
Polls keep no state that a fail-over could lose. Each attempt has a random name, so two leaders' attempts are never spliced.

A chunk costs about 0.7 ms of CPU over all nodes, which is too much for 5,000 streams on three. Single runs of
`benchmarks/draft_latency.py` on a busy machine, with one client process that may itself have been a limit:

| pacing of polls | 500 streams, later tokens p99 | 5,000 streams, first token p99 | jobs of 10,000 that streamed |
| --- | --- | --- | --- |
| None | 19 ms | 497 ms | 7,979 |
| A pause in proportion to the readers | 297 ms | 244 ms | 10,000 |
| **Turns, only past 800 reads a second** | 28 ms | 440 ms | 10,000 |

None meets the aim of 50 ms at 5,000 streams. The next thing to try is one poll for all of a node's watchers, which would take
the cost of each stream off the leader. [That was built](draft-feed.md).

## Skipping in the simulator

A script once stood in for this by drawing each verdict inside the engine. Now a check's instruction asks for a verdict, and the
simulated server begins its answer with PASS or FAIL, at the same assumed rates: 90% of sound work passes, and 40% of flawed. So
the virtual clock, `keelhaul load --skips` and `keelhaul chaos` all run the executor's own rule on real text, and the grade verifies each skip.

`keelhaul bench routing --cases steady-70,skipping --routers ours --seeds 3` gave 11.1 and 8.2% misses, and means of 28.6 and
23.0 s: 2.9 points and 20%. Requests a step fell from 1.29 to 1.07.

## Spans

| option | verdict |
| --- | --- |
| The executor records all three kinds | It never learns why a job ended, and a job that moves or is appended to would have several job spans. Not built. |
| Span ids are stored with the job | Every job would pay for them on disk. Not built. |
| **The leader records jobs and steps, the executor attempts, and ids derive from the job's id** | A trace stays whole through a restart. With no collector named, the SDK is not imported, and the cost is one test for each commit. |

After a fail-over, the running step's span begins when the job did, since the new leader does not know better. Spans that a
killed process had not yet sent are lost.

On one node at 50 jobs a second, three alternating runs on a busy machine took 2.88, 3.07 and 3.16 ms of CPU a step with spans off,
3.29, 3.52 and 3.20 with all on, and 3.12, 3.38 and 3.14 with 1% sampled.

## The Node client

The test pins `openai` 6, which runs on Node 20. The same script passed with 7.83.0 on Node 22.

## Lists by workflow

The workflow is a column of the catalog, with no index. An index would cost each job a write and about 30 bytes, for a query
that operators make now and then. So a rare workflow is found by scanning, in slices, and a list that runs out of time asks for a narrower time.

## On llama.cpp

Both examples were run against `llama-server` from conda-forge, with SmolLM2. The tutor streamed two turns, and its second answer
recalled the first question. The reviewer was given an `add` that subtracts. With the 1.7B model it was repaired in one round, and the
revision was skipped. The 360M model never repaired it: the job ran all three rounds, and the example printed the broken code
and exited 0. It now exits 1 then.
