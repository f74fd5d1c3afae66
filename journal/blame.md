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
