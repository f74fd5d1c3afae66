# Embeddings are passed on, and are not jobs

Frameworks ask for embeddings at the same base URL as chats, and 0.7.0 answered 404.

A job would put every input and vector in the log, though such a request is short, has one step, and is safe to repeat. So the process that takes it sends it to a server (`backends/forwarding.py`), under the same keys and quotas, and counts it in the tenant's usage.
The price is that it does not outlast its node: the client must repeat it.

## Cost

`benchmarks/api/embedding_cost.py` asks a mock server directly and through a node. These are the medians of three runs on two cores, with vectors of 1,024 numbers as text. The aim of adding under 2 ms holds for one input, and not for 32, whose reply is about 650 KB.

| inputs | directly | through a node |
| --- | --- | --- |
| 1 | 0.28 to 0.34 ms | 0.88 to 1.20 ms |
| 32 | 0.73 to 0.93 ms | 3.12 to 3.66 ms |
| 2,048 | 164 to 204 ms | 329 to 362 ms |

## Which model a server runs

The first version took the id that all *reachable* servers listed, if none listed the configured one. An independent tester (a model) had the right servers down at a process's first request, and that process then gave another model's vectors for good.
Now every server must answer before such an id is taken, and the configured id wins as soon as any server lists it. So a pool with no alias and a dead server gets 503 after a restart, with a message that names `model`.

## On a real llama.cpp

With SmolLM2-135M and `--embeddings`, the vectors through a node equalled the server's own, and `keelhaul usage` had the server's counts.
It answers 500 to an input that is larger than its batch. That first came out as a 503 and counted against the server, and is now a 400.

## What is left

Such a model has no `cost`, each process counts its `slots` by itself, and `/v1/pool` does not show it.
