# Embeddings are passed on, and are not jobs

Frameworks ask for embeddings at the same base URL as chats, and 0.7.0 answered 404.

A job would put every input and vector in the log, though such a request is short, has one step, and is safe to repeat. So the process that takes it sends it to a server (`backends/forwarding.py`), under the same keys and quotas, and counts it in the tenant's usage.
The price is that it does not outlast its node: the client must repeat it.

## Cost

`benchmarks/api/embedding_cost.py` asks a mock server directly and through a node, with vectors of 1,024 numbers. The table has what the node adds to the median, in runs that alternated between the two versions on two cores of a busy machine.

| request | the first version | now | runs of each |
| --- | --- | --- | --- |
| 1 input | 0.6 to 0.8 ms | 0.5 to 0.8 ms | 7 |
| 32 inputs as base64, which OpenAI's SDKs ask for (175 KB) | 0.8 to 1.0 ms | 0.7 to 0.9 ms | 3 |
| 32 inputs as numbers (650 KB) | 1.5 to 2.9 ms, 2.8 at the middle run | 1.1 to 2.5 ms, 2.05 at the middle run | 7 |
| 2,048 inputs as numbers | 116 to 198 ms | 113 to 167 ms | 7 |

| change, for 32 inputs as numbers | its gain alone, in three runs |
| --- | --- |
| The reply is parsed once, not twice | About 0.3 ms. A parse takes 0.6 ms. |
| glibc keeps the memory of a reply's copies, so the next reply has no page faults | About 0.9 ms, measured with `MALLOC_TRIM_THRESHOLD_`. The code gets the same state by freeing one block of 4 MiB, as any large body would. A process that forwards then keeps up to 8 MiB more. |
| Writing the reply in pieces of 1 MiB, not 64 KiB | Within the noise. Not kept, since a slow reader would seem stalled. |

So the aim of adding under 2 ms is met but for 32 inputs as numbers, which met it in three runs of seven, and for larger replies.
Of that case's 2 ms, 0.6 are those of any request, 0.6 check that the reply is JSON, and the rest move 650 KB through two sockets. Skipping the check would pass on a server's `NaN`, which now sends the request to another server.

## Which model a server runs

The first version took the id that all *reachable* servers listed, if none listed the configured one. An independent tester (a model) had the right servers down at a process's first request, and that process then gave another model's vectors for good.
Now every server must answer before such an id is taken, and the configured id wins as soon as any server lists it. At first an empty list counted as that, and a reviewer (a model) showed that one such reply ended a process's embeddings. So a pool with no alias and a dead server gets 503 after a restart, with a message that names `model`.

## On a real llama.cpp

With SmolLM2-135M and `--embeddings`, the vectors through a node equalled the server's own, and `keelhaul usage` had the server's counts.
It answers 500 to an input that is larger than its batch. That first came out as a 503 and counted against the server, and is now a 400.

## What is left

Such a model has no `cost`, each process counts its `slots` by itself, and `/v1/pool` does not show it.
