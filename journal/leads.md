# Leads that nobody has followed

Independent testers and the developers (all models) saw these once, or only read them in the code, while they tested the fixes of 0.5.0 and 0.6.0.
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

## From the fixes of 0.6.0

Nobody has followed these. Each comes from reading the code, unless it says what was seen. Most runs were on a crowded machine.

### Old disks and changes of the cluster

- A machine that is off drops its peers' SYNs, which are repeated up to 2 s apart. A sole voter on an old disk that starts within a second could miss them all, and serve alone
  ([L127](bugs/L127-an-old-sole-voter-served-beside-distant-nodes.md)). So could one whose secret or certificate has since been retired.
- A cut log on one node of three, and a damaged log of another partition on a second, probably wait for ever ([L126](bugs/L126-a-disk-known-to-be-old-was-still-trusted.md) names only two cut logs).
- Waiting for other partitions' verdicts on a disk costs the square of their number. Once, with 48, a node used 1.75 cores against 0.88 on 0.6.0. Once a restart took 18 s against 7.
- A `RoomCheck` outlives a later request for the present number of partitions. That request is told `done`, and the growth can still be ordered up to 30 s later.
- `RollCall` keeps the answers to an abandoned call, so a much later `reconfigure` can act on them.
- The trial of new ports leaves out runners.
- Until a new leader's first entry commits, the old leader's tail can return. So a revoke that gets 404, or an `apply` that changes nothing, does not fence an earlier try that got 504. The manual allows that.
- Spin's `INHERITS` cases have at most three nodes, and no planned stop or archive.

### Sessions and chats

- Before `finalize`, 68 of 640 calls got a new deadline, some in plain rolling restarts. A leader on 0.6.0 makes no search, which may explain most ([W141](bugs/W141-sessions-wrong-deadlines.md)).
  In another run five did after `finalize`, in unsaved sessions after a restart of all nodes. A new home could require the search for those.
- Before `finalize`, the search after a fail-over reads jobs up to an hour old. With a short `local_s` it may need the bucket, even with no long gap ([W218](bugs/W218-session-in-a-bucket-outage.md)).
- Once, a live step failed while its leader was paused, and ran again under the next, so its chat got `stream_superseded`. An executor sends `Failed` only once.
  In that run two reads also lost their connections within 1 s of their node's SIGTERM.

### Slots and loans

- Nothing is lent to a partition that merely has a queue. With 6 slots and 8 partitions, normal jobs waited over 12 s while two of three servers stood idle.
  With 4 partitions, four waited as long in an upgrade, and none did on 0.6.0.
- After a growth, an old partition's background batch borrows from its heir. Of 320 normal jobs, 16 got `busy` in one run and none in the next.
- A new job with an affinity can go to an executor that is leaving, whose count of working slots is stale.
- A leaving executor's share ignores the others' background steps, so a batch on a new runner may get one slot of each model.
- Loans do not count a judge's requests, so a partition without the judge's slots may never get one.
- The allowance for [preemption](bugs/C174-preemption-drains-a-budget.md) follows a router's share of slots, so one that holds few may spend it on one request.

### Reports, clients and checkers

- Two passes of restarts of model servers once failed 1 sound job of 1,725 as "4 servers crashed". Before J126's last change it was 3 of 1,380.
- In an overload, `plan` once spoke of an outage of 15 s, and forecast 13.6% refused for a pool that could run 4 jobs a second and got 3.2.
- The manual's table of client methods does not show that `ended` takes its `cursor` only by keyword.
- In `overload` and `rough-growth`, six background jobs got `busy` for no cause that the checker knows.
  Most were across a pause of their node. It looks like a gap in the checker, which could fail CI now and then.

### Not run

- On slow disks: changes of membership, several partitions, a bucket, and syncs of 3 s on real nodes.
- Sessions: over 32,000 on real nodes, first calls on full disks, five nodes, and `recover`.
- The first start after `recover`, with a large bucket and a liveness probe. Loans in a rollback to 0.6.0, and floods on quiet cores.
- No tester has run the fixes of W216, C175, B115, B118, B154, C154 or J152, or L127's longest wait.

## From the promise check of 4ca3817e

- In a growth, nodes log "it answers as partition 0". That is harmless: a node that has yet to hear of the growth is still trying its new ports, and that trial greets as partition 0.
  Once, on crowded cores, two nodes also showed each other as down for 3 s (`few-slots`, seed 880201). By reading, a node's state is its worst in any partition, and a new partition has no links at first. That did not repeat.
- Tokens that were reserved on a paid server with no request are [B166](bugs/B166-pool-counts-unsent-requests.md).
- The 503s for sessions whose deadline is undecided are [C187](bugs/C187-first-calls-wait-in-line.md).
- The false alarm of `steps_survive_leaders` is [T21](bugs/T21-a-stale-request-seemed-a-move.md).

## From the testers of the last fixes before 0.7.0

- A session lasted for 257 calls after its accepted 209th lost its node. That was seen once.
- Sessions that were admitted after a spell of refusals ran a free step on the slow model, and ended late.
- Without a stop, outputs of the strongest model that scored 0.9 or more got up to four attempts. That was not compared with 0.6.0.
- By reading, [C198](bugs/C198-large-jobs-were-sent-too-late.md)'s refusal spares neither begun sessions nor background jobs, and takes a wait for an election as a sign of narrow links.
- By reading, all of a server's background steps give way for one waiting request, which may be a mere audit.
- In one run, about 150 background jobs of 1 MB that waited for money left a node no CPU to spare. They may be priced again and again.
- With one follower nearly full all pods are ready, and a planned stop of another node made new jobs get `busy`. A hung disk in an idle cluster went unnoticed for 40 s.
- `keelhaul check` passes a mistyped prefix in `archive.url`, and once failed a sound schema with 100 slow patterns.
- Strict formats refuse a UUID key without hyphens and the duration `10:00:00`, which pydantic takes.
- A null passed for a member that only `then`, `allOf` or `oneOf` requires, as it does in 0.6.0.
