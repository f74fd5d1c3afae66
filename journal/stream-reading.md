# Reading model streams

## The problem

A step is one streamed request, and reading it looked like the largest CPU cost of a node: an early
prototype spent about 2 ms a step in aiohttp alone with nothing saved. Real servers send a chunk for
every token, which at 30,000 jobs a minute is about 60,000 chunks a second for each of 12 nodes.

The limits: the end of a stream must be seen within a few milliseconds, since the next step waits
for it, and token progress soon enough for reservations and hang detection. The first round took that to
mean 200 ms.

## First round: method

`python benchmarks/stream_reading/run.py --tokens-per-chunk 16` (and `1`) at `fcb9424`, which holds all
these readers. One process takes one
node's share: about 210 steps a second as Poisson arrivals, 304 tokens each at 100 a second, so about
630 open streams to 50 servers on loopback. Every answer is compared with what was sent. The figure
is the process's CPU time for each finished step, the benchmark's own arrival timer included. Readers
alternate, three rounds. The machine was a shared 32-core VM under Python 3.11, with other work
running, so differences under about 10% mean nothing.

## First round: options

CPU in µs a step, all three runs, and the worst run's p99 delay in seeing the end of a stream.

| reader | 16 tokens a chunk | p99 ms | 1 token a chunk | p99 ms |
| --- | --- | --- | --- | --- |
| aiohttp, whole reads, msgspec for each line | 1736, 1841, 1768 | 13.4 | saturated | 156 |
| httptools protocol, decode each read | 925, 1022, 1011 | 0.6 | saturated | 25 |
| the same, decode every 200 ms | 973, 998, 923 | 0.6 | saturated | 17 |
| the same, decode only at the end (no progress) | 844, 892, 821 | 0.5 | saturated | 17 |
| second epoll set, read by a 4 ms timer | 879, 894, 887 | 5.0 | saturated | 18 |
| `SO_RCVLOWAT` and `Connection: close`, always | 1067, 1010, 940 | 1.2 | 1415, 1523, 1545 | 3.1 |
| the same on bare sockets (a floor, loopback only) | 905, 794, 796 | 4.8 | 1387, 1224, 1247 | 30 |
| **keep-alive or low-water, chosen for each server** | 974, 985, 1013 | 0.7 | 1585, 1476, 1617 | 3.3 |
| that, and the whole loop naps 2 ms between turns | 899, 852, 913 | 5.1 | 1606, 1582, 1580 | 6.7 |

"Saturated" is 4,400 to 4,650 µs: the whole core. Those readers keep up only because they fall behind
and then get several chunks in a read, so their true cost is higher, and they leave nothing for
replication or the API.

## What was learned

- **The first guess was wrong: JSON is not the cost.** In a profile at 16 tokens a chunk, msgspec was
  2% and httptools 4%. The kernel was 47% (20% switching back in after `epoll_wait`, 9% sending the
  ACK inside `read`) and the interpreter 35%. Deferring the decoding barely shows. What counts is
  how often the process wakes and reads.
- **A low-water mark alone cannot work.** The last chunk is small, so it would wait for the next
  sweep and add 100 ms to every step. A FIN wakes the reader whatever the mark, so the request asks
  for `Connection: close`. The mark is set only after the first token, whose time the router needs,
  and only if the reply confirms that the server will close.
- **A new connection costs about what 20 to 30 reads do.** At 19 chunks a step the two designs tie,
  and keep-alive also spares the server an accept and the step a round trip. So the client watches
  each server's streams and batches only where it saves more than 30 reads (`backends/batching.py`).
  Against a real llama.cpp server it switched after a few 100-token answers.
- **One sweep over all streams held the loop for 30 ms** (still visible in the bare-socket row). It was
  cut into slices.

## Left out

- Bare sockets would save a further 15 to 20%, but need their own connecting, name resolution, write
  buffering and TLS beside uvloop's.
- The polled epoll set and the nap each save about 10% at 16 tokens a chunk, and cost 2 ms a step.
  A node also wakes for peers and clients, so a nap has to be judged on the whole node.
- https was not batched until the third round.

## Second round: a chunk for every token still filled twelve workers

`bench cluster token-chunks` took 5.0 ms a step against 3.1, far more than the table above explains.
**The batching had never run there.** The simulated servers closed when asked but did not say so in
their reply, so the client paid for a new connection and still woke for every token. Each side had
passed its own tests. The simulator now confirms, as uvicorn and Ollama do, and a test joins the two.
Since HTTP allows leaving the confirmation out, the client now also watches what a server does: it
batches for one that was seen to close, and stops asking one that lingered eight times in a row.
With the first of those fixes, the full-scale run took 4.44 ms against 3.6 for `today` (`ae9e53a`, one
run each on a quiet machine, where the servers' 14 cores slowed the nodes).

The micro-benchmark now looks more like a worker: 230 requests a second, long-tailed lengths at 70 tokens
a second, so about 1,000 streams, and a loop that naps 1.2 ms, whose idle cost is subtracted. It takes
checkouts to compare. The machine's load was 25 to 75, and the same code varied by 30% from minute to
minute. So versions were also run side by side on one core, where noise hits both alike (at 110 requests
a second for single tokens). All figures are µs of CPU a request.

| | `fcb9424` | now |
| --- | --- | --- |
| 16 tokens a chunk, side by side | 597, 619, 750 | 554, 581, 696 |
| 1 token, side by side | 1614, 1925, 1949 | 1349, 1643, 1695 |
| 16 tokens, in turn (`88cc66d`) | 735, 558, 698 | 518, 525, 342 |
| 1 token, in turn (`88cc66d`) | 1481, 1286, 1336 | 917, 954, 1097 |
| 100 KB inputs, in turn (`88cc66d`) | 733, 582, 551 | 578, 524, 530 |

Believe the first two rows: **7% and 14% less**. We had hoped for half. What was kept:

- **Sweeps every 0.5 s.** Held-back bytes are dated halfway between two sweeps. On 3 nodes, a frozen server's
  reservations were gone after 3.0 s at 16 tokens a chunk and 3.2 to 3.3 s at 1, and it was `down` within
  4.5 s (six trials each). A whole second would leave no slack under the promised 5 s.
- **Each stream is swept by the clock.** A round used to take up to twenty turns of the loop, so a starved node
  could take healthy streams for silent ones. Grouping 25 ms of them raised the p99 delay in seeing an end
  from under 4 ms to 6 at 1 token; 10 ms gives 4.5 for about 2% more CPU.
- **The longest idle connection is used first.** With the newest first, spares expired and were needed again.
  A real node now connects for 3% of its requests.
- **The pace is learned for each model.** For each server, one long answer could switch batching on.
- **`data:` is replaced by as many spaces**, which takes 141 ns a chunk against 228.

What did not pay:

| tried | result |
| --- | --- |
| Always batch, against never, at 16, 8, 4, 2 and 1 tokens a chunk | 1034/743, 876/896, 932/1258, 1480/3093, 1172/4135. The threshold of 30 reads is right. |
| No sweeps at all (a floor) | 550 and 509 against 599 and 587 |
| Keep mid-stream reads unparsed until the sweep | 596 and 573 against 599 and 587 |
| Bare sockets, always batched (a floor) | A tie at 16 tokens. At 1 token 1326 and 1389 against 1655 and 1720: about 7% of a whole step, for a second transport of our own. It is the next thing to take. |
| Cut the text out of identical envelopes without decoding them | Replacing the 200-byte joint takes 445 ns a chunk, more than msgspec's 265. Slicing takes 205 before any check, and is no use with log-probabilities. |
| Keep the encoded prompt between attempts | Not built. Building a request takes 3 µs, 13 at step 32 and 66 for 100 KB, in a warm loop. A cache would double each job's memory. |

The profile is flat, and cold caches set the price: a read costs 10 µs, and so does drawing one random
length in the benchmark itself. At 16 tokens a chunk, 19 reads are a third of a request, sweeps a tenth,
and the rest is paid once. Big inputs and long jobs are not this client's cost: building a 100 KB request
was under 5% of a node's samples.

## Third round: https, and another try at plain streams

Over https, a chunk for every token cost 5 to 8 ms a step, more than all else that a node does for it. Only the transport
can decrypt, so a sweep cannot read the socket. It drops the low-water mark to 1 instead, which wakes the loop once, and the
read raises it again. µs of CPU a request from `run.py --scheme https --tokens-per-chunk 1 --rate 60`, run in turn:

| | Python 3.11, OpenSSL 3.0 | Python 3.12, OpenSSL 3.6 |
| --- | --- | --- |
| `44ed624` | 6080, 4887 | 4455, 4368 |
| Decrypt into a buffer of ours, to spare the loop's 256 KiB for each record | 5653, 6303 | 4883, 5432 |
| That, batched | 4852, 4672 | 3354, 2582 |
| That, with session resumption (`benchmarks/stream_reading/tls_resumption.patch` in `f6cfb7f`, which applies on `d481f3f`) | 4158, 4516 | 2472, 4356 |
| **Batched only**, against `44ed624` | 3758, 4503, 4312 against 7737, 5707, 7121 | not run |

The buffer was a wrong guess, and resumption's gain was within the noise. The handshake is now over half of the cost, about
2.5 ms on OpenSSL 3.0, so batching has to save 200 reads. It also adds round trips to each step, so a worker with under 100
streams does without. A server built on asyncio's TLS keeps its socket open until the client says goodbye. It is found out like
any server that lingers, after eight steps that each end up to a sweep late.

Plain streams got no cheaper. At 16 tokens a chunk, three runs in turn gave 309, 393 and 508 against 486, 443 and 363, and at 1
token 916, 725 and 972 against 891, 756 and 845. That is the same work, and shows the noise.

One more design was built for them (`benchmarks/stream_reading/mark_at_ending.patch` in `f6cfb7f`, which applies on `7331756`). A stream's ending, with its finish reason, usage and
`[DONE]`, is longer than a chunk. So a low-water mark of just that size should skip every second read on a kept connection and
still wake for the end at once. Side by side on one core it gave 479 and 361 against 493 and 380, and over https 778 and 865
against 868 and 977. 4% does not pay for seeing a short ending, such as an error, up to a second late.

## Fourth round: after the output check

The aim was to take a large part out of the 0.36 ms that streams cost a step. It was missed: with the output check, a request
costs about 7% more than before. `run.py --together` runs versions at once on one core, so that they share the noise of a machine
whose load was about 30. µs of CPU a request, in three rounds:

| | `42d7c25` | with the check | and trimmed (`167b47c`) |
| --- | --- | --- | --- |
| 16 tokens a chunk | 621, 656, 679 | 712, 743, 736 | 657, 723, 724 |
| 1 token a chunk | 1179, 1893, 2018 | 1312, 2044, 2254 | 1278, 1984, 2176 |

The trimming was to decode the model's id only until it is known, to sweep from a deque, and to skip a client's validation for
our own messages. What did not pay, each beside its baseline in the same run:

| tried | result |
| --- | --- |
| Sweeps every second | 597, 778, 913 against 622, 814, 939. Not worth the slack under the promised 5 s. |
| That, with no Python run for a read: the parser's method is the protocol's | 586, 760, 910, and the end is seen 1.7 ms later. |
| That sweep, with reads from an epoll set of our own every 4 ms | 682, 846, 1014. |
| That sweep, always batched | 951 and 914 against 710 and 702. |

The second row was the surprise, and is why no native reader was written: the interpreter is not what a read costs. Called in a
loop, all the decoding and checking of a request takes about 50 µs. In place a request costs 200 µs and then 20 for each
chunk, which we put down to waking and cold caches. An input of 100 KB added about 200 µs in both versions, and was left.

A batched stream needs a new connection, whose handshake and wait to be accepted fell between one step and the next. Now the next
connection is made ahead. With that turned on for half the servers of one `token-chunks` run at a twelfth of the scale, the time from sending to
the reply's first byte had a p99 of 25, 66 and 31 ms against 39, 135 and 54, and half the median. The full-scale gap was not measured.

## Fifth round: sockets of our own, built and dropped

The aim was half of what streams cost in a real node. **It was missed: they cost about 5% less.**

py-spy, which does not stop the process, lost a tenth of its stacks and all of the kernel's time. So we sampled the loop's thread from a
CPU-time signal, which charges a system call to the Python function that made it. Two nodes at 85 jobs a second, on a crowded machine,
with the versions running at once. µs a step, at 1.3 requests a step:

| | before | own sockets |
| --- | --- | --- |
| The loop itself, with its reads and `epoll` | 378 | 162 |
| `backends/`, with its own system calls | 709 | 809 |
| of that, sweeps | 165 | 117 |
| of that, the kernel's reads and `epoll` | | 203 |
| The whole step | 4,050 | 3,861 |

Another 85 of that difference is [the collector](garbage-collection.md). The new transport (`ca02bfe`) had one edge-triggered
`epoll` set, read every 4 ms, with TLS in memory and no task for a connection. Then it ran against the loop's transports with the
same other changes, three times in turn on a quiet machine. CPU ms a step:

| | the loop's transports | own sockets |
| --- | --- | --- |
| `today` | 3.01, 3.08, 3.49 | 2.88, 3.11, 3.24 |
| `token-chunks` on two nodes | 4.23, 3.95, 4.38 | 3.74, 3.99, 4.40 |

Three or four percent, inside the noise, does not pay for some 250 lines of plumbing and seeing each end 1.4 ms later. It also answers
the question of a native reader. What is left of a chunk, about 11 µs, is mostly the kernel's, and all of the Python for chunks is 2% of a step.

| also tried | result |
| --- | --- |
| Always batch, with the cheaper connections of our own | 1,163 µs a step in `backends/` against 872. |
| Put reads by unparsed until the sweep | 602, 609, 613 µs a request against 618, 610, 630 (`27875d2`). Dropped. |
| Naps of 3 and 8 ms in place of 1 | 3.65 and 3.78 ms a step against 3.70. The log's thread ends each nap early. |
| Hand outputs to the router at most every 12 ms | 2.86 ms a step against 3.08, for 9 ms more between steps. Like work must be bunched, not just wake-ups. |
| No naps at all | 3.05 against 3.08, on a host so crowded that events bunched by themselves. Not settled, so naps stay. |

What stayed took a request from 663, 624 and 648 µs to 618, 610 and 630, side by side on one core:

- **An ended stream is freed at once.** It used to wait for its place in the queue of sweeps, by when it had left the cache. That was the
  60 µs of [the profile](cpu-limit.md#what-is-left). Streams now sit on a wheel of 24 groups.
- **Sweeps every 0.72 s.** The router learns the time between them as a pause, and waits for four pauses or 3 s, so a second would
  have delayed its doubts. Held-back bytes are dated by the kernel (`TCP_INFO`), where half a sweep was assumed.
- A sweep that read a reset swallowed it, after which the transport saw a proper end. It now ends the attempt.

## What the headline leaves out

Three nodes beside three of 0.3.0, at the same moment on a shared machine, one run each of 18 s. The router makes more requests a step
than that of 0.3.0, so the last column is the fairer one for streams.

| | steps a second | CPU ms a step, now; 0.3.0 | gap p99, ms | CPU ms a request |
| --- | --- | --- | --- | --- |
| `token-chunks` | 250 | 6.8; 6.0 | 32; 18 | 4.9; 4.7 |
| `events` | 350 | 4.8; 4.7 | 30; 14 | 3.4; 3.8 |
| `big-inputs` | 130 | 8.2; 7.3 | 13; 11 | 6.3; 6.0 |

None is better than it was. The gap of 450 ms with a chunk for every token was seen at full scale, which was not run again.

Over https with a chunk for every token, a request still costs 6 to 7 ms in `run.py` on a crowded machine, against 1.9 over http. It is the largest gap left.

## The code against real servers

Ollama 0.24 was run with a small model. The others were read, in their source and bug reports.

| found | was | now |
| --- | --- | --- |
| SGLang refuses with a 503 inside a 200 stream, and TGI with "Model is overloaded" | A broken attempt, which spent a retry | Overloaded, if no token came first |
| TGI's validation errors also come in the stream | The server was blamed | The request is |
| TGI words an overflow as `` `inputs` tokens + `max_new_tokens` must be <= `` | Rejected | Retried with less |
| Ollama cut a prompt of 1,410 tokens to 512 and answered 200; `truncate: false` is ignored | Committed | [Refused](#prompts-that-ollama-cuts). `check` asks `/api/ps` for the real context. |
| Ollama lists `name:latest` | A false warning from `check` | None |
| A tool call or a `refusal` has no content | An empty output was committed | Unusable |
| DeepSeek ends a broken stream with `insufficient_system_resource` or `aborted` | Half an answer was committed | A broken attempt |

A 400 inside a stream then stayed a broken attempt, because it is vLLM's default code for any exception there. Now the router
weighs it as evidence.

## Prompts that Ollama cuts

The first defence refused an answer whose prompt was counted as exactly `context_tokens`. That missed the
default case, where Ollama has 4,096 tokens and the configuration says 32,768. It missed later versions, which
cut to just over half the context. And it missed a prompt that fits until the answer pushes its start out.

| option | verdict |
| --- | --- |
| Suspect too many characters for each token | A cut to half doubles the ratio, and languages differ by more than that. Not built. |
| Refuse the counts that a cut is known to leave | They depend on the version and on `num_keep`, and a whole prompt can have one. Not built. |
| Speak `/api/chat`, which takes `truncate` and `shift` | A second protocol for options, formats and streams, and old versions ignore both flags. Not built. |
| Count the prompt again, with as much filler as the answer was long | Needs to know nothing of the version, but reads the filler after every answer. Kept for when `/api/ps` is silent. |
| **Ask `/api/ps`, and count again only from half the context up** | One small GET for most answers. The context is not remembered, since a restart may shrink it. |

Against Ollama 0.24 with SmolLM2 and a context of 512, with `context_tokens` left at its default: 36 prompts of
prose, code and Chinese, whose true lengths came from a copy of the model with more room. All 11 that were cut and
both that their answer pushed out were refused, and all 23 whole ones were used, with `/api/ps` and without. The
first defence would have committed all 13. The cut to half was read in Ollama's source and is tested on a mock.
A prompt within 4 tokens of the context may be refused although it was whole.

## Decisions about meaning

- A stream was whole once a `finish_reason` arrived; [the output check](output-check.md) changed that. A chunk that cannot be parsed fails the attempt, because skipping it could leave a
  hole in committed text.
- A reused connection that dies with no reply is retried only within 1 s of the request. Later than
  that the server had taken it, and a silent second try would bypass the retry budget.
- `<think>` tags are cut only for a model that sets `reasoning_tag`. Cutting them by default would
  break the promise that committed text is unchanged; `keelhaul check` points the setting out.
- The log-probability score is the mean chance of a token, not the exponent of the mean log, which
  one token at vLLM's floor of -9999 would send to zero.
