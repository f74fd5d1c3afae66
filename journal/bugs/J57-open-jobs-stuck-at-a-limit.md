# J57: growing open jobs all got stuck at a limit

**Found by** an independent review of the release (a model).

**How it showed.** 3,000 sessions that each grew from 200 KB to 800 KB filled a partition's 1.25 GiB. Every append then got `busy`
beside idle servers, until the jobs timed out.

**Cause.** An append was judged like a new job. An open job frees memory only by ending, and must grow to end, so a plain limit is a deadlock.
The same held for the limits on packed text and on background jobs, for each tenant's share of those, for a nearly full disk, and
for the limit on jobs in flight, which counted the waiting job against its own append.

**Fix.**

- New open jobs must fit in 75% of a limit, which keeps room for growth.
- The jobs that were appended to last (64, or 32 MiB) may pass it. Nobody else grows then, so they stay first until they end, and the next ones move up.
  There is one such order for each tenant, which passes its share and holds up to 125%, and one for all. The ledger keeps them, so a new leader lets the same jobs through.
- A tenant's leading jobs (the latest 2,048, or 256 MiB) have their share of 120%.
- An append that closes its job may use 105%. So may any, if one of its tenant's first jobs has been idle for 5 s, so abandoned sessions do not block the rest at once.
- Appends use the disk room that is kept for outputs, and the limit on jobs does not apply to them.

**A wrong first try** had only the first jobs. Nothing stuck, but on a real node just 35 of 900 sessions had finished after 300 s, since what a few jobs free is
spread over all the others. These are the passes over all unfinished sessions that the rule alone needs, in a model with no servers:

| sessions, and their appends | first jobs only | with 128 MiB of leading jobs | 256 MiB (chosen) | 384 MiB | peak at 256 MiB |
| --- | --- | --- | --- | --- | --- |
| 900 of one tenant, 5 of 400 KB | 22 | 14 | 12 | 11 | 89% |
| 600 of one tenant, 20 of 200 KB | 312 | 89 | 59 | 55 | 96% |
| 2,000 of two tenants, 5 of 400 KB | 60 | 35 | 27 | 26 | 109% |

On the real node, 506 of the 900 had then finished after 300 s. Their client tried each in turn, on three cores that another such test shared.

**Options that were only reasoned about.**

| | why not |
| --- | --- |
| More room for appends, and no more | It moves the deadlock. |
| Counting a waiting job only by its packed size | It passes the reported case, whose text is repetitive, and moves the deadlock to the packed limit. |
| The banker's algorithm | A job may grow to 72 MiB, so reserving that lets a few run at a time, and one abandoned job keeps its reservation. |
| A ceiling that rises with a job's size | It needs no state, but outputs arrive unasked and can lift the total over every ceiling. A tenant at its share also starves beside another's steady work. |
| The largest or oldest jobs first | Those are the likeliest to be abandoned. |

**Test.** `tests/leader/test_growing_jobs.py`. Nine of its ten cases fail on 0.5.0 with stuck jobs or a refused append, and the tenth is about the new order.
They check that memory stays under 135% of the limit. On three real nodes the 3,000 sessions all finished, in 170 s on three shared cores, after 17,316 refusals.

**Cost.** A tenant whose jobs outgrow its share may hold 96% of a limit, which leaves other tenants little for new jobs. A quarter fewer open jobs are admitted. Abandoned jobs that fill the excess too still hold up the others, until they are cancelled or time out: no bounded memory avoids that.

## Waiting jobs count by their packed size

The 900 sessions above still drained too slowly: a later run left 514 after 300 s, and had 12,408 refusals. Two things were wrong.

- A job that waits for its client is on no executor, yet it counted as if it were unpacked. It now counts by its packed size, and in full again from its next append.
- The node really did hold 1.5 GB. `zstandard` returns a frame in a buffer as large as its input, so 48 bytes kept 71 KB. Frames are now copied.

All 900 then finished in 120 s, with no refusal (one run, on shared cores). Their text is repetitive. Real text gains only its ratio of compression, and past that the order above still applies, in waves.
