# Leads that nobody has followed

Independent testers and the developers (all models) saw these once, or only read them in the code, while they tested the fixes of 0.5.0.
None has a test. Those that could lose data come first. Paths are under `src/keelhaul/`.

## Stored data and histories

Each has been followed.

| lead | outcome |
| --- | --- |
| A read error at the end of a long bad range is taken for a part of it | Gone with the timer ([L56](bugs/L56-new-read-error-passes-for-a-lasting-one.md)). |
| A `reconfigure` beside a damaged deletion's row took over 20 s | A deletion is rebuilt from the catalog and never waited for. The only wait on that path was L56's 10 s, for rows beside it, and is gone. The run itself was not repeated. |
| A restored node believes the deletions of a machine that the restore left out | Such a machine now has another id, and gets no link ([recover](recover.md)). |
| A cursor of 0.4.0 can skip a job in a replaced tail | Fixed: it moves back to what was known to be committed, and after `recover` it is refused ([W97](bugs/W97-feed-skips-a-replaced-tail.md)). |
| `reconfigure` exits 0 beside an empty cluster | Fixed as L59. |
| `check_replaced` holds the GIL while it reads | Left. SQLite has just read those pages, and none of 1,076 reads went to the disk. A hung read would be a pause, which costs only time. |
| With apsw 3.53 a start with two partitions often hung | Left. A hung start loses nothing, and 3.55, which does not hang, is required. |

## Leaders and links

- A leader that was replaced for its narrow link stands for election on stale heartbeats, and costs its successor up to 1 s.
- Five nodes with two partitions on full links accepted about 10% fewer jobs than before the bandwidth probe, and the lead moved in one run of four.

## Requests

- A small job's own path is [no cheaper](cost-of-small-jobs.md) than on 0.5.0. Larger batches make up for it where CPU is the limit.
- With five of twelve nodes killed, misses rise by up to 2.6 points. The spare workers seem to fill while the others are half idle ([figures](performance-of-0.6.0.md)).
- With jobs of 28 KB, one node accepted 12 to 17% fewer than before requests were paced. In one flood most refusals were `unavailable`, not `busy`.
- The client sends `Decimal("NaN")` as text. That was seen once, against a mock.

## Answers and routing

- Since [J73's repair](drifting-words.md#the-repair), one world's misses still rise from 31% to 33 or 34% and stay there. No run has had over 430,000 jobs, and no long one has had labels, a judge or real text.
- Twelve routers that all share one false lesson can [still overshoot](drifting-words.md#the-choice), in a scripted test. Run many routers for hours.
- In the `judge` row, a router named as `@COMMIT` made 1.13 requests a step against 2.74, so it seems to get no judge. Do not compare commits on that row.
- With labels, true margins would save about a tenth more misses, but [no one part of them does](where-labels-fall-short.md). One likelihood for scores and labels has not been tried.
- Without scores, a wrong order of models is [learned late or not at all](last-search-without-scores.md#where-it-stands) while steps queue for them.
- Follow-up tool calls may fail on hosted models that want their reasoning, or a signature of it, sent back.
- If a server refuses a live chat for its size without giving numbers, the next request trusts an estimate, which may cut the answer and fail it.
  On a virtual clock that took 6 characters a token, and a prompt that filled 60% of the context.
- Where a model has fewer slots in all than there are partitions, its jobs may stay on a slow or starved node.
- On full cores, tokens stayed reserved on hung servers for 5.1 to 6.1 s. For 2 s after a cluster formed, `/v1/pool` listed a sound node as missing.
  Neither repeated on three nodes, on idle cores or beside 12 busy loops on three. Tokens went within 3.0 s (6 runs), and no node was missing (10 formations,
  1 to 3 workers). By reading, a reservation lasts 4.5 s at most, and a reply may then wait 1 s for a slow executor.

## From the last check of the promises

Each was seen in one run, on a machine with more work than cores, and was not repeated.

- `slow-links`, seed 74037: 12 to 15 s after one node began to lag, another was not ready. It had lagged just before, so it may have been passed over as leader.

These no longer apply:

- A job failed as `rejected` because one node's file lacked its model. Models are now committed, so nodes cannot differ, and that run (`stale-models`, seed 74045) passes.
- After a restore, reports counted one job too many (`last-disk-moves`). The cause was never found, and `recover` and the segments have replaced that restore, those sums and that plan.
- Jobs once stayed 503 beside a damaged catalog. Only a folder that is being converted still has one.

## Tried, and left as they are

- A node that knows of no commit past a wrong vouch can follow it. Its disk looks like one with an uncommitted tail.
- A shrink waits beside an unreadable job and a dead voter, and a change waits for a learner with no room. The manual says how to end each.
- `backup` passes a node that is apart or recovering. Refusing would stop the backup that one wants just before a recovery.
- A removed node that never voted waits and does not exit. It looks like a wiped node that took a removed id from a stale peer.
- A change is called off if a new node's workers take over 20 s to start, since they look like dead ones.
- A runner with round trips over 5 s holds the dead leader's jobs up for 5 s at a fail-over. A new leader cannot yet tell it from one whose claims are on their way (J44).
- A submit that is in flight when the leader changes gets 504, also under overload, since it is truly in doubt.
- Background jobs are refused at the first lateness of 30 ms, which can be before a checker has seen full cores.
- A whole answer that ends past `context_tokens` fails, since a server that shifts its context gives the same reply.
- Mistral's models refuse a user's message straight after a tool's. Mending that would put words in another role, so the manual says how to avoid it.
- A model whose requests all stall keeps its old speed in `/v1/pool`, though jobs avoid it. Learning from silence would let one hung server slow a model.
- A node that lacks over a fifth of one model's servers ranks below a runner whose key is denied. The other order strands jobs after a passing 401.
- On SGLang with a `reasoning_tag`, `stop_token_ids` that lists the model's own end token fails an answer that has no reasoning. Reasoning that a stop
  token cut gives the same reply. The manual says to leave that token out.
- In a small context, a live chat's first request is too large by design, and spends one of its eight attempts. None of 192 such chats on a virtual clock
  took over four. Not counting it would allow a ninth failed request.
- Beside 20 tenants' slow schema checks, a trivial one waits for its turn: 3 to 7 s on three cores, and once 13.7 s on four. Each of eight such jobs completed in one attempt.
- Not reproduced: a full disk that `Leftovers` could not free, a stop with equal disks of 60 MiB,
  and refusals for CPU beside jobs of 256 steps.

## The bucket, budgets and plans

- A process that was short of CPU blamed a sound bucket. That is proved and fixed as [B99](bugs/B99-busy-node-blames-the-bucket.md).

## Not yet tried by a tester

Only read, met only in a storm, or not run at all: L34, L50, L54, W62, W82, W86 to W88, W90, W91, W93 to W95, S42, S46, S53, S57, S59, S60,
S62 to S67, C46, C60 to C66, C68 to C71, C75 to C77, C83, J28, J35, J37, J40 to J46, J49 to J51, B50, B53, B55 to B57, B59, B61, B62 and B64 to B66.
Also L55, L56, S68, S69, J47, J53 to J56, W101, B73 to B75, the last changes to L53, J52 and W96, those to the pacing of uploads, and B52 with a kill just after a hang-up.
