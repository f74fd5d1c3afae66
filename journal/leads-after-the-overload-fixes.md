# Leads from the testers of overload, budgets, blame and sessions

Independent testers (models) saw each of these once, or only read it. None has a test.

## Stored state

- `recover --from` an older backup replaced a stub, and dropped its deleted jobs from the reports.
- After a recovery, jobs that the old cluster had let expire in the bucket gave 503 for up to 15 s.
- A wrong `--from` labels a set-aside folder even if that recovery is then refused. One on a read-only mount cannot be named (L125).
- A recovery may ignore a `quality_model` that its file has dropped, and does not check that each tenant keeps a model.
- Nobody has run `recover` on real nodes with a full disk or an absent bucket, or `--vouch` on a log with blanked jobs (S92).
- After any error, a tag's bounds fall back to `last_created_at`, which may spare jobs if a clock was days ahead (L83).
- A crash between `prepare` and a checkpoint may set the log's timer back (S95).

## Replies, money and routing

- A scorer is never sent a step's `prompt`.
- `cached_tokens` just above `prompt_tokens` doubles the count.
- LiteLLM can name another id in its usage chunk, which is refused if another model asks for that id.
- Twelve seconds of 500s on all servers failed two wide jobs after 5 s, despite the 30 s of grace.
- A job with a few harmful items waits for its time-out, and does not fail as harmful.
- Removing any other model begins a waiting step's five minutes again.
- After a fail-over, a repeat from a session that has made its 256 calls may give its deadline to its successor.

## Overload

- Readers with an operator's key made 68 of an unrelated tenant's 82 submits `busy`, where 0.6.0 refused none. That follows from C82's rule of reads first.
- 2,000 waits and streams on one wide job made another tenant's submits take 5.9 s.
- One tenant's thousand fan-outs at one moment froze a node for 1 to 2 s.
- Any refused append may lower its tenant's limit for new jobs, not only one that lacked memory (J119).
- In the plan `overload`, about half the slots were twice idle while background jobs waited.

## The promise check

One tester ran 13 plans on 9dd404c1 to f946e39b, and checked each record again with its own checker. None lost a job, changed an output or read backward.

| plan (seed) | flags |
| --- | --- |
| `bucket` (85699218), `recoveries` (152528813), `repartition` (486484566), `damage` (110854648), `paid` (750476824), `servers` (122065587) | None. |
| `twelve-five` (989475004), `outages` (356318118), `rough-growth` (665373987), `overloaded-sessions` (747645631) | A node that woke said `busy` to a malformed request, which [crashed one check](bugs/T17-checker-crashes-on-busy.md). |
| `paid` (574888584) | Ten replies of 503 or 504 on full cores (C82). |
| `leaders` (879574012), `crashes` (863185816) | A stopping node dropped the request after a stream (B108). |
| `overload` (859745724) | Seven background jobs were refused, and five outlasted the recorder's patience. |

In `paid` and `rough-growth` the checker also flags tokens that are reserved on a silent paid server. The tester of the promises traced that to requests that wait for their money, and so have not reached the server.
The checker has no excuse for it yet, since one needs a review.
