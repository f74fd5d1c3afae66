# Checking the new promises of 0.8.0 from outside

Release 0.8.0 adds tool calls in the middle of a job, sessions from one log, continued streams, stored responses and one pool. This check tried to make them lose data, leak it or answer wrongly. Its scripts share no code with the project's tests. Those of the first two checks were not kept, and [the third's](#a-third-check-with-shared-text-and-resumed-streams) are in `benchmarks/outside-check/`.

Every run used unchanged nodes as separate processes, on three cores of a busy machine. So the results say little about timing.

## The method

The model servers were mocks with a sampled toy model. Each of its tokens holds a hash of the token before it, and of the job's input, earlier outputs and tool results. A checker can therefore see any splice, repeat or gap, and any step that saw the wrong text.
The mocks split their events and HTTP chunks at random bytes. In some runs they also broke off, or hung for up to 7 s, in 2 to 6% of their replies.

Clients of two tenants sent jobs, chats with tools, and live streams in all three protocols, with and without keys and sessions. Some hung up, and some read slowly. Every request and reply was recorded, and the record was checked against these promises:

- An acknowledged job ends, is listed, and is in the feed once. One key is one job, and a repeat gets the same reply.
- Reads never go back, a committed step never changes, and a confirmed tool result is never forgotten.
- Each output follows from what its step should have seen. A stream that ends properly is its job's output.
- A stream goes on unless its own node fails or its model has reasoned. A chat with no key is cancelled in time once nobody waits for it.
- A request is answered within 10 s, and gets `unavailable` only within 10 s of a fault.
- No server gets more requests than its `slots`, except within 8 s of a pause or a cut. Requests that overlap by under 0.15 s do not count.
- Each tenant has one salt of its own, and usage counts nothing twice.

## What it found

| find | cause | outcome |
| --- | --- | --- |
| Erasing a tag missed a tool's result if only the continuing chat had that tag. `store: false` was dropped in the same way. | The comparison of two requests left out both. | Fixed. Such a chat starts a new job. |
| A keyed chat that continued a job made a second job when it was repeated after a deletion, or after an edit of the workflow. | Its key was never looked up, and the job was matched against the present workflow. | Fixed. The key is still not stored, which [the manual](../docs/tools.md) says. |
| One continuing request that hung up cancelled the job under another, even a keyed one. A prompt retry failed in 6 of 6 tries. | Every continuing request counted as the job's first attendant. | Fixed. |
| A chat dropped the calls of an answering step that has `for_each`, and ended with `stop`. | Only a whole step's calls were returned. | The chat is now refused with 422. |
| A stored response with calls changed from `completed` to `failed` when its job timed out, and nothing could follow it. | The reply was derived from fields that a failed job no longer has. | Fixed. |
| A live stream failed if its server died while its executor was stopping: 6 of 12 streams, against none of 60 otherwise. | The executor had given up its slots on the other servers. | Fixed. The step moves with its stem. |
| On llama.cpp, a continued greedy answer gained a third line break after a stem that ended in two. | Probably the stem's end was split into other tokens. | Fixed. The model writes that white space again. |
| A chat with no key ran for 12 s after its node was killed, and for 22 s over two restarts. | Each change of leader gave it a whole new lease. | The lease is shorter after a hand-over, and the manual says that the wait starts again. |
| Usage lost 3 of 5,129 answers over five planned restarts, and none without faults. | The executor counts a step when it hears of the commit, which it can miss. | Fixed later. The leader counts it, as [the second check](#a-second-check-after-the-last-fixes) confirmed. |

Each fix was checked on a running cluster. With the shorter lease, the latest cancellation over two restarts came after 7.4 s. Four of the nine finds are in chats that continue a job, where a request shares a job that another request made. The rules for keys, tags and hang-ups had each assumed that a request owns its job.

## What held

| what was tried | size |
| --- | --- |
| Mixed load before the one pool, with nodes and workers killed, paused, cut off and stopped. One run had TLS to the servers, one had no C module, and one had five nodes, an emptied disk and a `repartition`. | Five runs, about 11,000 jobs and 390 joins of a stem. |
| The same on the one pool, with full slots and up to three runners. The dealer was also killed, paused and cut off, and runners were cut off from single nodes. | Six runs, about 19,000 jobs and 375 joins. The last was of `b4445744`. |
| Random graphs with tools, items, loops and skips. They ran as jobs, and as workflows through the official SDKs. No prompt held a call without its result. | 1,241 jobs and 600 workflows. |
| The upgrade from a real 0.7.0 after SIGTERM, and twice after SIGKILL with a `repartition` to follow. Keys, deleted keys, sessions' deadlines and ended jobs stayed as they were. | 364 calls in each run. |
| An upgrade, a `repartition` and then `recover`. Waiting chats went on, and sessions, stored responses and usage were kept. | One run. |
| Two real llama.cpp servers, of which the streaming one was killed or paused. A step with tools was refused, since the model's template drops them. | Three prompts. |
| The real limits of 900 s: tokens or keep-alives for 960 s, a tool that took 880 s, and the deletion after `store: false`. | One run. |
| A server that ignores salts. No endpoint showed a tenant its cached tokens. `/v1/usage` did not exist yet. | One run. |
| A model with one slot, and wide, background and paid jobs, on four partitions. | 92 jobs. |

The checker also raised alarms that proved to be its own faults. Two jobs "never ended" because a superseded stream had told its caller that the job goes on, and each needed 60 s more. One of them ended between the count of steps and the read of usage, which looked like a double count.
Five streams at runners ended in the documented `outcome_unknown` while every node was down.

## What was not tried

- `store: false` with a bucket, and faults of disks.
- Real vLLM or SGLang, and servers that publish gauges or really run out of KV memory. Only `kv_tokens` was set.
- Several unequal models, judges and scorers, and so second attempts and the salts on their requests.
- A server that is replaced, after its probe, by one that drops tools or ignores salts.
- Links that fail in one direction only, broken links between two quiet followers, and more than five nodes.
- A proxy's repeats of a continuing chat, a restore of one node under the roster, and the limit of 400,000 sessions.
- Reranking, and embeddings under load or faults.

## A second check, after the last fixes

Another tester (a model) repeated the check after five more changes: usage counted by the leader, images in tools' results, continuations that wait for their own count, repeated subscriptions, and the routing by KV memory. It found no broken promise.

The mocks gained three things. Two servers in three reported usage with each chunk, as vLLM does, and the third only at its end. In two runs, some continuations started again with the count of a closed turn, as behind a balancer. And a step's text was marked wrong unless its prompt held exactly the images of its tools' results, in order.

| run, once each | size | result |
| --- | --- | --- |
| Mixed load on four partitions and a runner, with kills, pauses, a cut and planned stops | 1,734 jobs, 22 joins | Clean. |
| Live streams and chats with images, under such faults. The servers broke off 15% of their replies. | 995 jobs, 76 joins, 734 prompts with images | Clean. None of 31 continuations that started again reached a client. |
| Usage over seven planned restarts | 6,105 answers | Exact, so the loss in the first table is fixed. |
| Usage over four pauses and two cuts | 2,190 answers | Exact. |
| Random graphs with tools; and a server that dies while a node stops | 419 jobs and 600 workflows; 36 streams | Clean. |
| Mixed load with `kv_tokens`, images and nine faults, on `11bb86f5` | 1,406 jobs, 27 joins | Clean. |

Only the last run had the new routing. In the three runs with crashes, usage lacked 67 of 2,997, 46 of 1,768 and 17 of 2,387 answers, after three, two and three crashes. That is within the 3 s for each that [the manual](../docs/usage.md#how-exact-it-is) allows.
llama.cpp's early count, servers that publish gauges, and a guessed KV size were not tried.

### The tests that changed

| change | is it as strict as before? |
| --- | --- |
| The stories' check of joined outputs | Yes for an output with no stem. For a stem it had three gaps, which made-up records showed: the stem could come from a reply that looped or was filtered, from another job of the same submission, or from a request with the wrong options. Each now has a check and a test. The first is judged only if no fault came between the two requests. |
| `quotas` leaves the one-token counts out of its lower bound | Yes. The manual says that they are not charged, and no story's step asks for one token. They stay in the upper bound, so the stories would not notice if they were charged. |
| `test_no_servers_in_a_planned_stop.py` | Yes. Only the set-up changed, and the test still asserts that the intended node holds the jobs. |
| `test_busy_node_refuses_old_jobs.py` runs alone | Its load, limits and assertions are the same, and `make test-heavy` still runs it. But other tests no longer add to its load, so its conditions are milder. The refusals that it met beside them [remain in the product](bugs/C125-busy-node-refuses-old-jobs.md). |
| The other changed tests | Yes. They add cases or assertions, or follow a documented change: a fifth request for each join, and an image that now continues a job. |

## A third check, with shared text and resumed streams

A third tester (a model) checked the changes that came next: a conversation's text stored once, resumed streams, planned stops, one ledger, schemas checked by libraries, the new dealer and quieter links.
It wrote [a new load and checker](../benchmarks/outside-check/README.md), whose README has the method and the commands. There are 21 checks. `planted.py` puts 25 breaches into a clean record, at least one for each check, and all are found.

As before, every run had unchanged nodes as separate processes, on three cores of a busy machine. Unless a row says otherwise, it is one run on three nodes with two partitions.

### What it found

| find | cause | outcome |
| --- | --- | --- |
| In an outage of the bucket, a new turn of an older conversation got 503 for a keyed repeat, a read of its response and `previous_response_id`. After a change of leader it did not finish until the bucket was back. A new conversation's turn had none of this. | Shared parts left the disks `local_s` after their own commit, although newer jobs held them. | Fixed. In later outages all 349 reads of recent turns worked, while 14 of 51 reads of old ones got the documented 503. |
| A `$ref` such as `#/$defs/Größe` or `#/$defs/Page[int]` got 422 in a strict schema. In a loose one it let invalid outputs through. | The new library takes only percent-encoded references. | Fixed. |
| The pattern `^%{s}$` took `x` and refused `%{s}`. | The `regex` module reads such braces as fuzzy matching. | Fixed. |
| `^\d{3}$` took Arabic and full-width digits, which 0.7.0 refused. | It was changed on purpose, together with the tests that forbade it. | Fixed, and those tests are restored. |
| One planned stop in about 30 took 29 s, although the node had no work left. | Probably an `asyncio.wait_for` swallowed a cancellation. It did not repeat, so this is a guess. | Both such calls were replaced. It has not been seen since. |
| `?late=true` leaves out background jobs that show `late_s`. | Reports leave those out, and the list goes by the same facts. | Reported as a gap in the manual. |
| A live step fails if its server breaks off and its holder's only other server cannot continue a text, although servers elsewhere can. It was seen twice. | A holder in a small pool now has just two whole servers. | Open. The manual states the limit. |

Of 440 cases of odd schemas and outputs, two still get a wrong verdict, as they did before the libraries: `1.0000000000000000000001` passes for an integer, in a strict schema and in a loose one.

### What held

| what was tried | size |
| --- | --- |
| Shared text through deletion in any order, erasure by tag, forks, edits, a dozen samples of one history, and another tenant's copy of it. Nodes were killed, paused, cut off, emptied and restored, and partitions were added. | Four runs, 7,180 jobs. |
| Erasure. After three of those runs every job was deleted, twice after a `recover`. No text was left in any file, and the bucket's rows had at most 20 bytes a job. | The search had found up to 3,879 texts on a disk before. |
| A conversation of 305 turns, past the limit of 256 parts, while one node's files were damaged twice. | One of those runs. |
| The real 15 minutes of `store: false`, with a bucket and a crash of every node. | One of those runs. |
| `retention_s = 20`, with turns that outlast their ancestors, under faults. | 826 jobs. |
| Streams resumed by cursor, by sequence number and by both SDKs, cut at random places, with reasoning and tools. No text or reasoning was spliced, repeated or dropped. | Over 4,500 resumptions. |
| Resumable streams through seven kills, two pauses and three faults of servers. None broke unless its model had reasoned. | 490 streams in all, 55 joins. |
| A rolling restart under steps of up to 45 s. No stream broke, and usage was exact. | 114 streams, 10 joins. |
| Two different results of a tool, sent at once under one key. Exactly one was taken each time. | Most runs. |
| The upgrade from a real 0.7.0 under load, once with a bucket, a `recover` and the deletion of every job. | Three runs. |
| A spent quota and a budget through that upgrade, a crash and a stop of every node, and an emptied disk. `spent` equalled the provider's bill throughout. | One run. |
| Links cut in one direction, and between two nodes, on five nodes. | 528 jobs. |
| Fail-over on five idle nodes, twice each before and after the quieter links. New jobs ran 0.2 to 0.3 s after a kill in both. The longest waits after a pause were 3.6 and 3.7 s, against 3.4 and 3.6 s before. A paused node showed as down within 2.7 s. | 24 faults. |
| Eight servers that all refuse work, of which one recovers (`e1daef0b`). The waiting job ended 0.5 to 20 s later. | Six tries. |
| The default run's 15 faults, repeated after the fixes, on `c2aae772` and `17cf41ad`. The second also had a bucket and a `recover`. Eight of them ran again on `7c889751`. | 1,818, 1,831 and 800 jobs. |

No run overfilled a server outside a pause or a cut, overspent the budget or counted an answer twice. Usage lacked up to 6% of the answers in runs with crashes, the most in a short run in which every node crashed.

Two resumable streams were superseded when their executor was killed, in a run whose clients also dropped their own connections about once a second. They were probably between two connections, so that no process had their text.

The checker's own false alarms were these. It edited a history that `previous_response_id` then supplied unedited. It did not know the jobs whose replies were lost, and so missed their tags and `store: false`. Its mock counted so few tokens that quotas took an estimate instead.
And each node's file named other hosts for its peers, so the bucket's claims took the cluster for a copy of itself.

### The tests that changed

| change | is it as strict as before? |
| --- | --- |
| The sweep of file errors and the simulator, for shared text | Yes. They only gain cases. |
| The quotas' unit tests, for one ledger | Yes. The tests that went were of a mechanism that is gone, and the new ones add late and repeated reports. |
| The schemas' tests | No, in two places. A schema with 2^40 paths used to get a verdict and now gets none, which fails safely. A check's budget of CPU now allows for two starts of a process. The rows on `\d` were loosened too, and are restored. |
| `test_stop_commits_a_poor_draft.py` | Yes. It leaves out a job that is no chat, and cannot pass with no chats. |
| `test_slow_disks.py` no longer holds calls up | Its assertions are the same, but it still passes only by its seeds. Of 20 other seeds, three leave 10 appends in doubt, and four left 4 before these changes. The guarantees allow that 504. |
| `test_resuming_streams.py` allows for copies of a request | No. It no longer compares the whole reasoning, so it would miss a block that came twice. The check from outside does catch that. |
| `test_preferences.py` has a deadline of 290 s in place of 300 | No. It is no fault test, but its workload was moved to fit the new router. |
| The tests of stems with tools, of branching and of the dealer's shares | Yes. They follow a documented change, and keep or add assertions. |
| The simulator's chats have 80 seeds in place of 20 | Yes for the properties, since the first 20 remain. The check that enough steps are continued now averages over more seeds. |
| A link on standby has no heartbeat of its own | No. The test now shows only that the kernel's keep-alive is on. On real processes, a runner that was cut off left every node's list within 5.6 s. |

### What was not tried

- Full or slow disks and power loss with shared text, and a part that no node can read.
- `recover` from backups that hold unfinished turns, and `reconfigure`.
- Timing as a sign of shared text. Only a tenant's own requests share, so it could tell a tenant nothing about another.
- Images in a shared history, judges, embeddings and reranking.
- Real model servers, and the 15 minutes of a planned stop.

## After a stem could move between executors

On `5f52795e`, with 15 faults and one server in six unable to continue, all 21 checks passed over 1,269 jobs and 61 joins. Three harsher runs had mostly such servers, and long hangs. They gave no wrong text, and showed three things, all of which have since been mended:

- A step whose server hangs does not move, so two streams failed although a server elsewhere could have continued them. The cause is the test of `run.live` in `continuing._unpin`.
- The check `reports_count_each_job_once` expects background jobs, which reports leave out.
- The checker excuses every stream that fails after it had begun, so it cannot see a search that wrongly gave up.

The chaos rule on stems now allows a background step's, without checking that the step was really displaced.

## A fourth check, with faulty disks and batches

A fourth tester (a model) took up what the third had left, and then the changes that followed. It extended [the same load and checker](../benchmarks/outside-check/README.md). The scripts for batches, keys and single streams were not kept.
As before, the nodes were unchanged processes on three cores of a busy machine, and each row is one run unless it says otherwise.

### What it found

| find | cause | outcome |
| --- | --- | --- |
| A chat that continued a workflow got 429 `quota_exceeded`, and yet had used up its idempotency key. Another result under that key got 422. | The key was claimed before the quota was checked. | Fixed, and checked again. |
| A batch was erased by its tag while its feeder's node was paused. The node woke, and stored 116 and 40 of the erased lines again, in two of six pauses. A cancelled batch also had 67 completed jobs for 48 answers, probably for the same reason. | Nothing fenced a feeder that had lost the lead. | Fixed. Later runs of both kinds were clean, as were six pauses while output was being written. |
| A tenant gave a job of its own the tag and fields of a file, and named another tenant's job as its piece. An operator who deleted that file erased the other tenant's job. | An operator's call followed a file's ids into every tenant. | Fixed, and checked again. A tenant can still give a job such a tag, which now reaches only its own jobs. |
| A live stream failed 0.6 s after its server died, although a sound server elsewhere could continue it. Four of eight servers died at once, and only one could continue a text. It happened to 9 of about 530 streams. | The tester blamed the leader for passing over a slow executor, which was wrong. A continuation was still open on a second dead server, and that kept the step from moving. | Fixed. None of 168 streams failed afterwards, which is weak proof of so rare a fault. |

### What held

| what was tried | size |
| --- | --- |
| Shared text through power losses of one node and of all, with an emptied disk, a bucket and a `repartition`. Every job was then deleted, and its text left the disks. The second run had leaders that inherit parts, and a `recover`. | Two runs, 2,062 jobs and 10 power losses. |
| The same with disks that another program had filled, one at a time and all at once. | Two runs, 2,205 jobs. |
| The same with slow disks, and disks that failed a tenth of their calls. | 1,458 jobs. |
| `recover` from backups and disks of different ages, in four combinations, with 7 to 33 unfinished jobs. Every turn kept its input and got a right answer, and deletion then emptied the archive. The second run had a fail-over before each backup. | Two runs, eight recoveries. |
| The upgrade from a real 0.7.0 that was stopped under agents' load, with a bucket, an emptied disk, a `repartition` and a `recover`. | 927 jobs. |
| Stored responses and waiting workflows beside a spent quota, deletion and a crash of every node. Ten kinds of request for another tenant's response got 404. | Two runs. |
| Batches of both endpoints through ten faults. Each line came once, in order, with its own answer. | Two runs, 9,660 lines. |
| Streams whose servers broke off 5 to 30% of their replies. No server was given part of a reasoning, and no client got reasoning unasked. One stream failed although it could have been continued, which may be the last find. | Three runs, 191 joins, and 56 continuations after reasoning. |
| Calls under way while a machine could not reach the partition that holds the keys. None got text 5 s after its key's removal. About a quarter of the calls with a sound key ended in 503 or 504, which is the share of the jobs that were in that partition. | Six cuts of 20 s. |
| Long streams whose sockets were lent to the inlet, with stalled readers, hang-ups, removed keys and dying servers. | 142 streams. |
| Chats with no key, whose machine was killed or cut off. Their requests stopped after 6 to 9 s. Those of a paused machine went on when it woke, and other machines' chats were unharmed. | 32 chats, and 36 others. |
| The default run's 15 faults on `7f1751ec`, and eight faults after the last find's fix, on `222fea43`. All 23 checks passed, and all 28 breaches that were planted in the first record were found. | 2,022 and 862 jobs. |

Two things cost tokens and break no promise. Three of eight chats with no key ran again once their machine's cut had healed, although their callers had left with a 504. And a chat with no idempotency key runs to its end after its API key is removed.

### The checker

- It no longer expects background jobs in reports. It now excuses a failed stream only if the manual says that it cannot be continued, which led to the last find.
- Two checks are new: that reasoning goes whole to servers and only to clients that ask, and that no chat is cancelled under its caller.
- In the first runs with power losses and full disks, the machine's load average was over 100, and a restart took up to 92 s. Clients gave up after 40 tries and left jobs waiting for tools, which raised false alarms. They now try 400 times. Eleven requests took 12 to 14 s in that run with full disks, as [C82](bugs/C82-starved-nodes-answer-504.md) describes.
- The breach of the quota cannot be planted in a record whose servers broke off replies, since the check counts only whole ones.
- Errors of the disk in the log of a node whose disk was made to fail are not counted as bugs.
- After a recovery, a step that ran again gave later steps other prompts than the checker expected. So the second run checked only the first step of such jobs.

### What was not tried

- A part that no node can read, and power losses or full disks under batches.
- A batch that expires, one that waits for a quota or a budget, and a death during an upload.
- Reasoning between `<think>` tags, TLS, and real model servers.
- Writes that were left unsynced by an earlier process. The tool takes a disk as synced when its node starts.

## A fifth check, of batches, inherited conversations and lent sockets

A fifth tester (a model) took up what the fourth had left. It used the same toy servers, with scripts of its own that were not kept.
The nodes were unchanged processes on three cores of a machine whose load average was 35 to 75, so no timing was judged. Each row is one run on `2538fea0`, unless it says otherwise.

### What it found

| find | cause | outcome |
| --- | --- | --- |
| A batch lost answers that had been charged, if its tenant stayed over its quota until the lines' jobs expired. With `retention_s = 120`, one batch lost 16 of 63 and then 8 of 62. Another had all its answers, and ended as `failed` with no output. With no quota, nothing was lost. Under the default retention, this needed a day's backlog. | The batch's notes, fences and output are jobs, and the quota refused them although they use no tokens. | Fixed in `04a32e9c`, and both cases then passed. A cancel and an erasure no longer wait for the quota. Jobs and appends that could reach a model still got 429. |
| A stream is not continued if its text contains `think>`. Of 79 such streams whose server broke off, 77 failed. Without that word, none of 85 did. | It is a deliberate guard, which the manual left out. | The manual now lists it. |
| A batch's lines do not run in order: one of 400 reached a server 182 places early. After fail-overs, `request_counts` stood at 4,979 when about 15,000 of 20,000 lines were done. | Lines are only submitted in order, and the feeder counts them in order. A new leader also queues its shards one after another. | The manual now says so. |

With `reasoning_tag = "think"` and answers that mention the tags, three streams also failed because a server "did not show that it can continue". None gave wrong text, and the cause was not sought.

### What held

| what was tried | size |
| --- | --- |
| Files with other line endings, byte-order marks and encodings, JSON arrays, pretty printing, and wrong or extra fields. Each gave the clean result or an error. | 35 files. |
| A batch that waited for a quota, two that waited for a spent budget and were cancelled, and two that expired. The budget held, and output could be read until 2 s before its `expires_at`. | Two runs. |
| Each node killed during an upload. The file was whole or not listed. Erasure by tag went on through kills of one node and of all, and left no text on any disk. Another tenant's batch with the same tag was unharmed. | Two runs, the second on `04a32e9c`. |
| In the same runs, unfinished batches through a stop and a crash of every node, a `repartition`, and `recover` from two backups. | 5,400 lines. |
| One batch through nine faults, beside normal chats. Each line had one job and came once, in order, with its own answer. | 20,000 lines. |
| Batches through power losses and full disks, of one node and of all. | 3,164 lines. |
| The official SDK with 12 batches at once, pages of lists, and deletion while paging. Lines with tool calls and reasoning. | One run. |
| Conversations that grew over 11 faults, while their first, last or all turns were deleted. One run then had two emptied nodes and a `recover`, and one had `retention_s = 150`. Every kept job read back whole, and erased text left every disk. | Two runs of 36 conversations. |
| That new leaders really added to stored text. After three kills, a first message was stored twice, against four or five times on `6da77925`. | Six conversations each. |
| Streams that were continued after reasoning in either field or between tags, also where the template opens the block. | 487 streams, 112 joins after reasoning. |
| Up to four of eight servers hung, while only one could continue a text. No stream failed. | 120 streams on four executors, 37 joins. |
| Long streams on lent sockets, with stalled readers, removed keys, planned stops, and servers that died or hung. No text was repeated, dropped or misdirected. Six streams got the documented `stream_superseded`, the four that were timed just after their own node's pause. | Two runs, 290 streams. |
| Keyed streams that gained and lost readers, ended in a tool call, or were erased midway. | 197 readers. |
| The default run's 15 faults on `bc733a90`, and again with `--bucket` on the final source, `96ae6a47`. All 23 checks passed both times. | 1,883 and 1,662 jobs, 70 joins. |

Three alarms were the scripts' own faults. They expected stored reasoning that no client had asked for, took second drafts for lost answers, and miscounted an output file's pieces.
The fix changed the probe in `test_quotas.py`, since a job that can reach no model now passes a quota. The new probe still uses no tokens and still must get 429, so the test is as strict.

### What was not tried

- Batches with a bucket, at their limit of 50,000 lines, or with the room for background jobs full.
- An outage that spans a batch's expiry, and a tag that is erased while its upload is still arriving.
- `recover` from histories that diverged after each had added to the same conversation.
- Real model servers and TLS.

## A sixth check, of replaced servers and the last changes

A sixth tester (a model) read the code behind the new promises, and drove real nodes with the official OpenAI and Anthropic SDKs. Its mock servers recorded each request byte for byte, where the toy language shows only words. Those scripts were not kept.
The nodes were unchanged processes on two to four cores of a busy machine. Each row is one run, unless it says otherwise. [The soak](soak.md#under-agents-traffic) has an entry of its own.

### What it found

| find | cause | outcome |
| --- | --- | --- |
| A server was replaced by one that drops tools and ignores salts, after five harmless restarts. It then answered 10 of 10 chats without seeing their tools, and showed one tenant another's cached tokens in 10 of 10 guesses. With no earlier restart, neither happened. | The pause between probes doubled whenever one brought no news, and no restart counted during that pause. | Fixed, and checked again. If a server is replaced too quickly to fail a health check, the old verdict can hold for 15 s, as the manual now says. |
| One node gave another model's vectors in 20 of 20 requests, while the other nodes gave the right ones. | Its first request came while only a wrong server was up, and it kept that server's id for good. | Fixed, and checked again. |
| One idempotency key had two jobs, if a chat that continued a workflow was repeated with other tags. | The tags were compared before the key was looked up. | Fixed, and checked again. |
| A trial's report counted an open job's answer up to four times. | The answer was graded again after each append. | Fixed, and checked again. |
| After reasoning, 6 of 6 streams of single words or Chinese lines failed with their server. | The check of a server needs the next token to be more than white space. | Open. The manual now lists it. |
| An embedding request took 30 s when its server hung, although the guarantees gave every request 10 s. | Each server gets that long. | The manual now states the longer limit. |

Both wrong answers came from something that a process had learned about a server, and kept after the server had changed. The earlier checks had restarted servers, but never as anything else.

### What held

| what was tried | size |
| --- | --- |
| Seven workflows and `auto`, with parallel calls, in all three protocols. Responses went whole, chained, by reference and in the background, each with and without streams and keys. | 192 conversations, twice. |
| Four rival results for one call, another tenant's result and another history. Waiting chats through two repartitions and a `recover`. | 24 forks and 36 waiting chats. |
| Chats that waited for their tools for over seven times `retention_s`, with shared text, through a crash of every node. | 12 chats. Two got the documented 404 for an expired item. |
| Shared text, byte for byte, with images, edits, deletions, crashes and a `recover`. The second run also had a `repartition`. | 3,105 answers. |
| Cached counts in 42 kinds of reply, with issued keys, an adapter and batches. None showed if the server ignored salts, and 32 did if it heeded them. | Two tenants. |
| Streams that broke at every token of six awkward texts. All those with no reasoning went on. | 133 streams. |
| Live streams in a workflow's second turn, with escaped and halved characters, while nodes and servers failed together. | 117 streams. Nine with no adapter broke with their own node. |
| Real llama.cpp behind a proxy that cut its streams. Each answer and its usage equalled the unbroken one's. A workflow's tool call and embeddings worked too. | 23 joins, in Chinese, Russian, emoji, code and English. |
| The upgrade after a crash of 0.7.0, with 13 shapes of job and 24 keyed chats, some of them unfinished. | One run. |
| Usage against the clients' own sums, through planned stops. It was exact. | 3,857 embeddings, and 465 steps under a judge. |
| A trial with a judge, through faults, a `repartition` and a `recover`. | 1,315 jobs. |
| 9,000 background jobs that timed out together, a second before every node crashed. | One run. |
| `recover` from two histories that had diverged. It refused them. | One run. |
| Three partitions, with one node's core shared with busy loops. Every acknowledged job was in the feed once with the right output, no refused job was, and no stream broke. | Five runs, 77,596 jobs. |

[The new hand-over](leads-follow-room.md) acted in one of those five runs, 3.7 s after its leader had logged its limit. No job was refused in the last 15 s of that run. The older rule for starved leaders acted in another.
In two runs the leader refused 7 to 18% of the jobs for 30 to 40 s, and kept its lead. Its peers had only two cores, which other work shared, but we did not record their estimates.

### The checker

The changes of `7f1751ec` had had no review. They are as strict as before, except that any line from the logger of a failing disk was excused, even one with a user's text. Such a line now counts. The review also found promises that nothing checked:

| gap | now |
| --- | --- |
| The check of salts passed if no salt was sent at all. | Every request of a tenant must have one. |
| Reservations were read only after the load, although the brief gives a dead server 5 s. | Two new faults read them 5 s after a server dies or hangs. |
| No session had a deadline. | Half of them do, and each call must get what its session had left. |
| Usage was checked only by its answers and money. | Its tokens may not pass the servers' own counts. |
| Faults came one at a time. | They can be paired. Two runs with 12 pairs were clean, over 2,019 jobs and 61 joins. |

There are now 24 checks, and all 32 planted breaches are found. The planted breach of the quota went unseen at first, because it added no tokens, and it now does.
This checker still has no overload, embeddings, batches or judges. The stories cover the first and the last.

### The tests that changed

| change | is it as strict as before? |
| --- | --- |
| `keelhaul chaos` sets `drain_s = 26` | Yes for its limit of 30 s. It no longer runs the default, which the stories and this checker still do. |
| `test_last_grades.py` | Yes. An ungraded output must now be ready to move, and the counts of grades are the same. |
| `jobs_advance` excuses a background step that waits for the model whose text it kept | **No,** and it was changed after a failure. The promise does allow that wait. But the check joins two models' full seconds, so it can excuse a wait in which neither was mostly full. It now judges each model alone. A second review found that it also excused steps that cannot be continued, and it no longer does. |
| `test_no_holder_depends_on_a_single_server` wants two servers or more, and not three | It follows a change of design, and a new test holds the exact shares. |
| The probe in `test_quotas.py` | Yes. |

### What was not tried

- TLS, reranking, and real vLLM or SGLang.
- A server that is replaced within one health check, or behind a proxy that keeps its connections.
- A call through the SDK adapter that is not streamed and is given up. By the code, its job runs on for nobody.
- Usage across midnight, and the lead's return to a node that has room again.

### On the final source

Each of these ran once on `4e28ef5a`, while a full-size benchmark shared the machine.

| run | size | result |
| --- | --- | --- |
| The default run's 17 faults | 2,039 jobs, 770 streams, 948 resumptions and 52 joins | All 24 checks passed, and all 32 breaches that were planted in its record were found. |
| The upgrade from 0.7.0 under load, with a bucket, a `repartition` and a `recover` | 810 jobs | All 24 checks passed. |
| The scripts of the four finds that were fixed | | None showed its fault. |
