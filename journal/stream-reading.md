# Reading model streams

## The problem

A step is one streamed request, and reading it looked like the largest CPU cost of a node: an early
prototype spent about 2 ms a step in aiohttp alone with nothing saved. Real servers send a chunk for
every token, which at 30,000 jobs a minute is about 60,000 chunks a second for each of 12 nodes.

The limits: the end of a stream must be seen within a few milliseconds, since the next step waits
for it, and token progress within about 200 ms, since reservations and hang detection use it.

## Method

`python benchmarks/stream_reading/run.py --tokens-per-chunk 16` (and `1`). One process takes one
node's share: about 210 steps a second as Poisson arrivals, 304 tokens each at 100 a second, so about
630 open streams to 50 servers on loopback. Every answer is compared with what was sent. The figure
is the process's CPU time for each finished step, the benchmark's own arrival timer included. Readers
alternate, three rounds. The machine was a shared 32-core VM under Python 3.11, with other work
running, so differences under about 10% mean nothing.

## Options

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
  each server's streams and batches only where it saves more than 30 reads (`backends/pacing.py`).
  Against a real llama.cpp server it switched after a few 100-token answers.
- **One sweep over all streams held the loop for 30 ms** (still visible in the bare-socket row). It now
  goes in slices of about 50 streams.

## Left out

- Bare sockets would save a further 15 to 20%, but need their own connecting, name resolution, write
  buffering and TLS beside uvloop's.
- The polled epoll set and the nap each save about 10% at 16 tokens a chunk, and cost 2 ms a step.
  A node also wakes for peers and clients, so a nap has to be judged on the whole node.
- https is never batched: the sweep reads the socket directly, and each step would pay a handshake.

## Decisions about meaning

- A stream is whole once a `finish_reason` arrives, even if the connection then dies before the
  usage chunk. A chunk that cannot be parsed fails the attempt, because skipping it could leave a
  hole in committed text.
- A reused connection that dies with no reply is retried only within 1 s of the request. Later than
  that the server had taken it, and a silent second try would bypass the retry budget.
- `<think>` tags are cut only for a model that sets `reasoning_tag`. Cutting them by default would
  break the promise that committed text is unchanged; `keelhaul check` points the setting out.
- The log-probability score is the mean chance of a token, not the exponent of the mean log, which
  one token at vLLM's floor of -9999 would send to zero.
