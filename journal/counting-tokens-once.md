# Counting each token once

## The problem

A report held all the tokens since the last answered one, with no number and no age. So a lost reply counted them twice, and a late report counted them late (B107).
A new leader went on from its own copy, even an empty one (B106), and two quick fail-overs counted reports twice (C92).

## What was chosen

Each process numbers one reading a second, and keeps a minute of them. A window holds each process's last number, so any copy says exactly what it lacks.
A process whose copy has more batches than the one that a new leader began from offers it. The leader goes on from that, which saves what dead processes had used.

| not chosen | why not |
| --- | --- |
| Each process reports its whole minute, and the leader keeps the latest | A fail-over forgets all that a dead process used, and a rolling restart ends every process. |
| Every process keeps every process's readings | Merging would be simple, but the leader would send each tenant's count once for each pair of processes, each second. |
| Fetching a copy before a node is ready | It misses a node that was paused or cut off. |

## A wrong guess

At first the leader took any copy with more batches than its start. Its own earlier window then qualified, so two groups of processes replaced each other's for ever.
Seed 17 of `test_each_token_counts_once_however_the_lead_moves` showed that. It now takes no copy from its own term.

## Cost

While any tenant has a quota, each reply grows by about 12 bytes for each process that has used tokens in the last minute. That was not timed.
The new fields come after those of 0.6.0, which ignores them. Between the two releases, tokens count as they did in 0.6.0.
