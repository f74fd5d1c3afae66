# The HTTP layer

## The problem

Every job costs at least a submission and a long poll, and at ten times capacity most requests are
busy replies. They run on the loop that also replicates, so a slow request delays heartbeats. And a
client that hangs up must free its waiter, while its submission must not be cut off halfway.

## Which part of aiohttp

Server CPU in µs a request, from `benchmarks/api/request_cost.py` at `44ed624`: median (worst) of five alternating
rounds, in two runs on a machine that was busy with other work.

| request | empty `web.Server` | empty `web.Application` | ours, on `web.Server` |
| --- | --- | --- | --- |
| submit, 500 B | 62 (72), 85 (86) | 72 (74), 82 (97) | 85 (93), 92 (105) |
| submit, 2 KB | 70 (80), 80 (82) | 75 (75), 85 (93) | 110 (116), 118 (128) |
| busy, 2 KB | 73 (79), 80 (88) | 82 (86), 80 (90) | 117 (126), 120 (129) |
| wait | 82 (85), 79 (81) | 86 (93), 87 (90) | 99 (103), 93 (97) |
| submit, 100 KB | 131 (168), 111 (129) | 135 (151), 127 (136) | 791 (830), 747 (755) |

The guess was that `Application` and its router would cost a lot. They cost 10 µs at most, and
sometimes nothing measurable. The low-level server was chosen for other reasons: one route table feeds both
the dispatcher and the OpenAPI schema, and we need our own connection class anyway, to count
connections and to answer malformed HTTP as a problem. Most of what remains is aiohttp and the kernel.

Later the dispatcher's own table of paths gave way to aiohttp's `UrlDispatcher`, used without `Application`. Timed
alone on a crowded machine, it takes 3.1 µs for a fixed path and 6.8 µs for one with an id, against 0.6 and 4.1.

In a real node, finding the route and parsing the URL take about 12 µs a step, or 0.3%, so aiohttp's router stays.

## What each interface costs

`benchmarks/api/job_cost.py`: a real node's CPU for a whole one-step job, in ms, as the median of three rounds on a busy machine.

| input | job, wait | job, events | chat | live chat | response | live response |
| --- | --- | --- | --- | --- | --- | --- |
| 2 KB | 2.2 | 2.5 | 2.3 | 2.7 | 2.1 | 2.4 |
| 100 KB | 3.5 | 4.0 | 3.5 | 3.6 | 3.4 | 3.9 |
| 100 KB in 201 messages | 4.7 | 5.3 | 4.8 | 5.2 | 5.4 | 5.3 |
| 2 MB | 33 | 33 | 29 | 29 | 31 | 30 |

We expected chats to cost more, since they decode a body twice. They do not, and the cost grows by about 14 µs a KB throughout.

One waste did show: every event stream and chat took a read index, and unpacked and rendered its job, every 10 s, only to send a heartbeat.
A fresh replica now says that there is no news. Beyond that the API's cost was not lowered. At a node's usual 84 requests a second, a request
takes about 1 ms against 0.1 in a tight loop, because each finds its code gone from the caches. No function in `api/` or `gateway/` has over 20 µs of a
step, and taking out its timers and layers of coroutines would save about 1% by our estimate.

## llhttp without aiohttp: built, and dropped

At ten times capacity a busy reply took 407 ms at p99, against a target of 25. So we built a server of our
own on `httptools`, which the model client already uses. Commit `7331756` holds it. µs of CPU as above, in two runs of
`request_cost.py OLD/src src`:

| request | aiohttp (`44ed624`) | llhttp |
| --- | --- | --- |
| submit, 2 KB | 58 (64), 55 (57) | 29 (30), 27 (29) |
| busy, 2 KB | 59 (62), 60 (79) | 31 (40), 41 (49) |
| busy, on a new connection | 125 (127), 132 (154) | 78 (90), 76 (83) |
| wait | 41 (42), 42 (51) | 31 (31), 31 (43) |
| submit, 100 KB | 476 (505), 460 (465) | 135 (204), 129 (242) |
| busy, from a loop with 10 ms turns: p50 (p99) in ms, one run | 27 (32) | 17 (23) |

The guess was that CPU mattered, but 30 µs at 400 refusals a second is 1% of a core. The last row matters more. On
Python 3.11 aiohttp wakes the connection's task, which then starts a task for the handler, and each waits a turn of the
loop. Ours started one task. The row for 100 KB is mostly the [nesting check](#bounding-a-bodys-structure), which changed with it.

That last turn could go too, by running a handler inside the read until it first waits. Python 3.12 has `eager_start`
for it. On 3.11 it means stepping the coroutine by hand and resetting a private flag on whatever future it waits for,
which other requests may share. Not built.

It lost. One turn and 1% of a core did not pay for some 350 lines of framing that were ours to keep right, in front of
every client. They had two traps within the hour: `httptools` skips the body of a request with an `Upgrade` header, and
a hang-up behind a pipelined request went unseen. Clients also saw other replies to HTTP/1.0 and other limits on headers
than in release 0.2.0.

Its tests stay, in `tests/api/test_http_framing.py`. aiohttp differs in two ways, both left as they are. It drops a
request that comes in the same read behind an offer of HTTP/2, but a client that makes the offer must wait for the reply.
And bytes that are not HTTP get 400 in place of a good request that came in the same read.

## A repeat after its workflow was edited

A job is stored with its workflow's steps filled in, and a repeat was compared with that. So the very same body got
`key_reused` after a reload.

- Ignoring the steps of any job that names a workflow would join bodies that differ, such as two chats with different
  `max_tokens`.
- A new field in the stored request would stop release 0.2.0 from reading it, as it refuses unknown fields. One in the
  log's record would be lost wherever that release encodes the record again.
- Chosen: a digest of what the client said about steps and times follows the compressed request, in a skippable
  Zstandard frame of 24 bytes. If two digests match, steps and times are left out of the comparison. Otherwise all is
  compared as before, which covers older jobs. The input is not hashed, so the cost does not grow with it.

## Cancelling waiters but not submissions

aiohttp cancels either every handler of a lost connection or none.

- All, with `asyncio.shield` around writes: a second task for each submission, and any new write that
  forgets the shield is a bug. Not built.
- None: a client that leaves holds its waiter for up to 300 s. Not built.
- Chosen: none by default, and a waiting block registers its task under its connection. That table is
  also the count for the limit on waiters.

One run with 50,000 long polls on 5 nodes, over 2,500 jobs cancelled at 250 a second: all were
answered, p50 20 ms and p99 32 ms after the cancel was sent. A node grew from 75 to 202 MiB, which is
13 KiB a waiter.

## Hops that stayed, and one that went

At today's load on twelve nodes, an acknowledgement took 16 ms inside the node at the median: 12 for the
commit, 2 to look for the key in the archive, and about 1 to forward it to the owner. A job costs about
17 ms of CPU over its steps, and the API's part is about 6% of a worker.

- **Owning a job where it arrives** would save that one millisecond, and only without a key, since a key
  must lead every node to one shard. Clients that all call one node would fill one cell. Not built.
- **A finished job** already needs no confirmation, and a long poll waits before it confirms.
- **Events** each made a confirmation, though a stream's first read already puts it past every earlier
  read. Later events now come straight from a fresh replica.
- **Confirmations** no longer call the owner: see [saturation](saturation.md).

## A full API says `unavailable`, not `busy`

`busy` promises that no job with the request's key is committed. The HTTP layer cannot know that when
it turns a connection or a body away, so it says only that this request did nothing.

## Bounding a body's structure

8 MiB of `[],[],` is millions of objects, built on the loop before any check of the decoded value could
run. So commas and brackets are counted first, with `bytes` methods.

At first, any body with over 64 opening brackets had its strings cut out and its depth measured before decoding, at 6 µs
a KB of code. Now one pass counts them all, strings included. Only above 100,000 are the strings cut out. Depth is checked
on the decoded value, where strings cost nothing, since the decoder itself stops safely at the recursion limit. On aiohttp,
that took a 100 KB submission from 472, 401 and 448 µs to 152, 137 and 158, in three runs. 4 MB of code still takes 20 ms.

## OpenAI's automatic retries

The `openai` package repeats every 5xx and dropped connection twice, and sends no idempotency key (its
source builds one, but the header's name is unset).

- A key derived from the body would join retries, but also join requests that are equal on purpose, as
  in best-of-n sampling. Using it only when the retry-count header is above 0 still joins them after a
  busy reply. That is a wrong answer to save some work, so it was rejected.
- Chosen: the node makes a key and settles unknown outcomes itself, marks any error that may have left a
  job with `X-Should-Retry: false`, and cancels the job of a keyless caller who hangs up. A node that
  dies mid-chat still costs a second job, unless the caller sends a key.

## What outside tests found

- The `openai` package showed only "Error code: 404" for a problem body, because it reads `message`.
  Problems now repeat `detail` under that name.
- Schemathesis found that `?status=null` was accepted: lax decoding reads the word as None. The same
  fault would have listed every tenant's jobs to an operator who asked for the tenant named `null`.
- With two of three nodes paused, `/v1/pool` gave 200 for the first seconds, until the node noticed that
  it was alone. It now counts the nodes that answered.
- The first dashboard warned that a disk would fill in five days, under a retention of one. Growth stops
  when jobs expire, so forecasts past the retention are dropped.
