# Fewer events, fewer reads, and a small module in C

**Problem.** With an event for each token, streams were the largest part of a step. One node ran `bench cluster real --scale 0.08 --nodes 1 --workers 1 --node-cores 1` at 6.3 ms a step.
Of that, `backends` had 1.56 ms, the router 0.96, the loop 0.57, and the way of live text to its client about 1.3.

**Roofline.** A reader in C that does nothing else takes 2.2 ms a request of 300 tokens if it wakes for each, 0.30 with a low-water mark, and 0.25 if the server sends 16 tokens an event.
A live chat also needs a read and a write for each piece that its client gets, which took 15 and 20 µs of the kernel here. With a piece each 45 ms, that is about 3 ms a chat.

The machine was shared, and untouched code varied by a fifth between runs. So each profile was read against the router's time in the same run.

## Longer events

vLLM takes `stream_interval` in a request. The plan was to ask for it in every step without tools or a watcher. **That would have given wrong answers.** With several tokens in a piece,
its reasoning parsers have put the end of the reasoning into the content (its issues 31501 and 43436), and lost reasoning (41691). So `backends/intervals.py` asks only a server that
has already given a plain answer with a count of tokens, and never a model that has reasoned. If reasoning shows up all the same, the answer is discarded.

| option | verdict |
| --- | --- |
| A fixed 16 tokens | At 5 tokens a second that is a silence of over 3 s, which the router takes for a stall. The interval follows each server's pace, for an event every 0.4 s. |
| Ask only servers that call themselves vLLM | Leaves out proxies, and other servers that may come to take the field. |
| Resend after any failure | Would double the requests to a failing server, outside the retry budget. Only a refusal, or an error that names the field, is resent. |

At first only a finished answer taught the pace. A server that fell from 150 to 5 tokens a second then got three requests a step, each asking for 48 tokens. Now an overdue event makes us forget its pace.

With this and the next change, `backends` fell from 1.62 to 1.04 times the router's time. The simulated servers, which on loopback also pay for our side of TCP, went from 0.82 to 0.47 cores, and
that is the interval's alone. A step's traffic fell from 466 to 246 KB, on a network that others used too.

## One tick for watched streams

Each watched stream used to wait for a turn of its own, with a timer and two changes of its low-water mark for each piece. Now, above 16 streams, all are read at one moment every 45 ms.
A surprise was 80 µs a step in `socket.__init__`: uvloop builds a new socket object for every `getsockopt` on its transport. The `socket` module's share is now 15 µs, from 93.

## Runs of like events

[Earlier rounds](stream-reading.md) found that a native reader would not pay, but they judged by streams of 16 tokens an event. Steps with tools, reasoning models and most servers still send one.
µs to turn 300 events into text, in a warm loop, three runs:

| | 3 events a read | 50 |
| --- | --- | --- |
| msgspec for each event | 346, 429, 537 | 298, 296, 288 |
| In Python: split at the envelope, and decode one array | 273, 241, 251 | 204, 202, 193 |
| **In C: compare the envelope, and copy the text** | 96, 99, 98 | 12, 12, 13 |

A prototype of 371 lines had its own thread, sockets and HTTP parser, and would have needed TLS, time-outs and limits as well. The module that was built has 70 lines and one function.
Python learns the envelope by putting two texts in it and asking the usual decoder what they mean, so the C knows no field's name.

By itself, in `benchmarks/stream_reading/run.py --together --tokens-per-chunk 1 --rate 60`, it took a request from 1547, 1551 and 1733 µs to 1373, 1291 and 1511.
At first every stream learned its envelope, which cost 56 µs a step, mostly in streams of a few long events. Now one is learned from the 16th event on.

## Live chats: the target was missed

The aim was half of sglang-router's CPU. A chat takes [1.2 times as much](figures-before-0.8.0.md#live-chats), where 0.5.0 took 1.8 times. In a profile of 9.2 ms, reading the server took 1.8, and writing to the client 1.4.
Most of the other 6 is spread thinly over what every job costs: the API's handler and what it calls 1.8, the router 1.0, the loop 0.7, and the log. So even a free relay would miss the target.

- Making all reads, then all Python, then all writes should have kept the caches warm (`fewer-reads-calls-in-a-row.patch`). The relay took 1.91 times the handler's time, against 1.83 without. Dropped.
- The first comparison gave 22 ms against 9.3, and was unfair. The two chose different models, and a slower model's chat has more ticks. Both now use one model, the fastest, which favours gathering.

## On twelve nodes: also missed

The aim was half the CPU a step in `real`, and one run gave 0.93. Both releases had nearly all of their 12 workers' cores in use, and a full process batches more and makes fewer second attempts
(1.25 requests a step in 0.5.0, against 1.38). Loopback also bills the receiving of packets to the servers, whose cores fell from 13.5 to 7.2.
In `token-chunks` on one node, the router is now the largest part, with 0.92 of 2.9 ms against 0.58 for `backends`. Its largest single item is `ModelState.wait_s`, at 0.12 ms, which sorts every running request.

## Left alone

Encoding a request takes about 45 µs a step, and sending it 50 to 70, with prompts of 4 to 100 KB. That is 1% of a step, and keeping each job's encoded text would double its memory.
A job's prefix is already hashed once.
