# Whose fault a failure is

## The problem

Release 0.3.0 blamed by status code and by phrase. A 4xx was the job's fault, a 5xx the server's, and
three failed jobs in a row took a server out. Outside checks broke each rule:

| What happened | Result in 0.3.0 |
| --- | --- |
| 200 jobs of one tenant drew a 500, or a 400 inside the stream | Every server turned `failing`; another tenant's 0.2 s job took 61 s |
| Two servers of three answered 402 | 31 of 40 jobs `rejected`, and both servers stayed `up` |
| One job crashed each server that it reached | 12 of 20 servers down |
| A model thought unseen for 150 s | Killed for silence until the job failed |

## The difficulty

"One tenant sends only bad jobs" and "every server is broken" look the same until someone else's
request is tried. The first must cost others nothing, and the second must show in `status` and must not
multiply traffic.

| Option | Verdict |
| --- | --- |
| Send a known good request as a canary | Not built. It settles the question, but hosted models bill it, and a server that runs out of memory on real prompts, or answers blank, can pass it. |
| A breaker for each pair of server and tenant | Not built. Free slots would differ by tenant, and queues, prices and admission all count them. |
| One breaker that counts witnesses, and that new steps may pass | Chosen. |

A job is one witness. While the server has served another tenant in the last 30 s, a whole tenant is
one. If nobody else was there to vouch, the server does turn `failing`, which is all that the evidence
allows. That costs the next tenant nothing, because a tenant that has not failed there may try it at
once, and so may any step that has not failed and has nowhere else to go. In a real outage each new job
therefore makes one request, which is less than its normal traffic.

Two kinds of hindsight correct the count. A 400 is held against a server only once another has answered
the same step. A job that then fails on a server which has served others since is forgiven everywhere.

## Crashes

Every step on a server that dies is a suspect. Keeping suspects strictly apart from the first crash on
would run sixteen innocent steps one at a time on a small pool, after any ordinary crash. So they only
prefer different servers at first, and wait for them from their second crash on. That leaves two crashes
in which the culprit is surely alone, and four in all.

A long step that meets four unrelated crashes is alone in them too. It is told apart by timing: a
poisoned request kills at about the same age or length each time. One that does not is left to the
budget of eight failures. The count lives in the executor, so a job that moves starts it again.

### A router that holds one or two servers

Such a router let one job kill six to nine servers, in pools of 6 to 16 on a virtual clock. After two failures it sent control requests to its own servers, which the job had killed.
When no control request works, a step asks no more, since the servers may refuse all such requests. But these had shown nothing of the kind, because no other server had been sought.
The step now goes on asking in that case, and costs four servers in all 48 such simulations, half of them with the dealer's own rule for replacing servers. A sound job still gets past five broken servers. It was not tried on real nodes.

## Wrong guesses

- **Giving up on a model after two working servers had failed the step.** With six servers of eight
  breaking at once, streams that had begun earlier still finished there, so they passed for working, and
  a job failed with two good servers untried. Every server is now tried, within the budget.
- **Making a server look slower at each failure.** At light load it was then shunned after one or two
  strikes and never earned the third, so it stayed `up`. The penalty now comes with its next success.
- **Trusting the scripted tests.** The crash rule passed them all, and on real nodes the job still took
  all ten servers. A request that died on a reused connection was sent again, could not connect, and was
  reported as never seen.
- **Blaming the take-over for refusals after a restart.** With 30,000 patient jobs on 30 servers, a third
  of the urgent ones were refused, in two of seven runs. A dump showed 1,790 patient steps in the queue of a
  model with 32 slots. Admission let a new job pass only the steps in the lobby, and after slots moved,
  steps left the lobby for one model's queue. It now passes later steps in every queue. In six runs
  after that, no urgent job was refused for queueing.

`tests/routing/server_health/test_blame.py`, `test_crashes.py` and `tests/contract/operations/test_blame_on_a_cluster.py` hold
these cases.

## A limit that is never named

Some servers refuse our default `max_tokens` of 8192 with a bare 400. By the rule above, a job that every server rejects is at
fault, so it failed, although the cause was our own choice. No list of phrases can read an error that says nothing.

The evidence is what the model's servers have accepted. If a step is rejected twice by a model that has never taken so large a
request, it is tried with 4096, 1024 and 256. A success is remembered for all of that model's servers, and an output that the
lower limit cuts starts the usual search upward. A bad request costs three more refusals, once, and only on such a model.

Two simpler rules were dropped on paper. Lowering the limit at the first rejection would teach a broken server a false limit and
spare it its strikes. Leaving `max_tokens` out would let a runaway output fill the context.

## The rules in 0.8.0

[The manual](../docs/routing.md#attempts) gives the outline. These details matter only to someone who changes the code.

### Retries

| what happened | what follows |
| --- | --- |
| A 5xx, a 408, a broken or malformed stream, a redirect, or 401 to 405 | Another server at once, then back-off up to 6 s, and after two servers another model. It returns to a server once that has worked, or if there is no other. While it has over two attempts left, it also does so after 5 s, which doubles with each failure. The job fails at a step's 8th counted failure, unless the step has an output. For 30 s, those on `failing` servers do not count, nor do the denials of a step that has moved from an executor that was denied. |
| 429, 503, 529 or no connection | The same, but never counted. `timeout_s` ends the job, and its error names the cause. |
| Another 4xx, or an unusable output | Counted. Each allowed server is tried once, and a lone one twice. An executor that has tried all of its own trades a slot for one on another's server, for which the step waits a second. For each server that only other executors hold, one that is held here is tried again. One that is only busy is awaited for 30 s. If the model has never taken so large a request, a lower `max_tokens` is tried too. |
| The server crashes or hangs | The step is retried, but on no more than about four servers. |
| The prompt or output does not fit | Counted. A lower `max_tokens`, or a model with more room. If a server first shows that its context is smaller than `context_tokens` and than the prompt, that is not counted, and for a minute such prompts try other servers first. A live step cannot be made again, so it goes where all its `max_tokens` surely fit, or else to the largest context, and asks for all of them first. |

### A step that crashes servers

A server that breaks off a request, reports a 400 in its stream, says 503 or falls wholly silent is **in doubt** until it sends output. That lasts for up to 7 s after an error, and for 10 minutes after silence or if it has failed other jobs since.
If it goes down meanwhile, it has **crashed**.

- A step with four servers crashed or in doubt is sent to no other. The fourth is one that is at work or has just answered a control request, if there is one.
  Otherwise the step may only have met an outage, and may try more. It may also cost one more at each move to an executor with other servers.
- A job's items and parallel steps are one suspect. In a pool of five or more they start at once on three servers, and take another only when those are full.
  After a loss they try one further server at a time, up to five in all, until one of them gets past that point. Past five, they wait up to 10 minutes for one of those to return, unless others have failed too.
  They try one more if all the servers that they began on hang. They also try another model if theirs has no server left, or only reports 400 in its streams.
  A job that fills more than five servers at once can crash all of them, which is a known issue (S105).
- A crashed server's steps are retried on separate servers, to find the cause, and after two crashes only on one that has just shown life.
  It then prefers a server that has restarted or joined since its first crash, since a rolling restart is done with that one. After three, it waits for one if any of its own is back.
- A step fails at its fourth crash, if it was the only suspect in the last two and they came at about the same point. It is no suspect once it is past that point, or after 30 s (longer for long steps).

### What counts toward `failing`

- Jobs that working servers also fail do not count. Nor does a 429 or 503 while the server runs earlier requests, or an output that the step's own limit or `stop` left empty.
- Once it has answered a step, an output that misses a format or tools counts only if another server of the model meets them.
- A job's items count as one job, unless only other servers of the model have answered them. If a server that has answered them then gives a 5xx to four in a row, it stays in service, but they get the same 30 s as on a `failing` one.
- While it serves other tenants, one tenant's jobs count as one.
- If it denies a key or model that it took before, one job is enough.

If a `failing` server breaks off streams, a live step tests it with a copy.

A request may be told to wait for its own size, so a step makes only the first such server `throttled`, and then waits alone.
A step with nowhere else to go tries that server if only larger requests, or only one other tenant's, were told to wait. Its answer ends the pause.
