# Parallel steps: ids, progress and branches

**The problem.** `len(results)` was a job's program counter in the ledger, the leader, the executor and the router. A review of 30 files
as one job therefore ran them one after another, and nothing could hold a second step in flight.

## What is committed

One id names a step, an item or a round. A plain step's id is its index, so records of every earlier format are valid as they are.

`JobProgress` works out all the rest from the request and the order of the commits: which items an array gave, whether a loop goes on, and what each step sees.

| option | why not |
| --- | --- |
| Records for "fanned out" and "round ended" | A commit more on the longest path for each, and a second source of truth. |
| A child job for each item | A client reads one job, and a cancel or a deletion would need a commit for each child. |
| Unrolling a loop to `max` skippable steps | Each skipped round costs a commit, and admission would price all of them. |

The price of deriving is that every reader must derive the same. msgspec raises `RecursionError` at a depth that depends on the caller's stack, so an executor could have
found an array where a reader finds none. `conditions.member_of` therefore has a fixed limit on nesting. For the same reason, the tests of an output must never change their meaning.

## Which output is the last

Replicas end a job on a record's `last` flag, and never unpack its steps. With two outputs in flight, neither can know that it is the last.

| option | why not |
| --- | --- |
| The leader counts to a total that the executor gives | The total is known late, and is lost with a leader if its output was committed first. |
| A separate record that completes the job | One more commit for every job. |
| **The executor holds back the only output that is not yet sent, until its others are confirmed** | Chosen. It costs at most one commit's time, and only when two branches end together. |

Without the rule, the fault simulator finds a job that never ends within a second of its own time. It is one of the planted bugs.

## Appends

An executor used to hear of an append only by giving the job back and being handed it again. An appended step with `needs: []` would have waited for steps that it does not need.
The leader now sends each append to the executor that has the job. A claim after a fail-over lists the records that it knows and the outputs that it has sent,
and the new leader tells it what it missed, in the log's order.

## Routing

A router's job has one step at hand, and some 50 fields assume that. Making those per step was the first plan. In its place, each running step is a task of its own, and is
routed as the start of the longest path from it. Slack then needs no code: a step off the longest path just has a shorter rest before the same deadline.

- Time and work had been one number. They are now `path_tokens` and `remaining_tokens`, whose ratio is 1 for a chain.
- A job that has yet to fan out counts as that many chains. Otherwise an idle pool would admit any number of jobs that plan first and then run 200 items.
- An executor that has room is not asked about a chain, which saves a round trip. It is always asked about a job that may be wide.
- A step's items share one place in the queues. At first each had its own, and estimates that drifted while two jobs fanned out mixed their items.
  Four jobs of 2 s each then ended at 2.1, 4.2, 8.3 and 8.3 s, and now end at 2.1, 4.2, 6.3 and 8.3 s.

**What this gives up.** Items do not share what their siblings show of the job's difficulty. Feedback teaches about a loop's last round, and not about items.
A wide job counts once in its leader's limit on jobs in flight. It runs on one executor, so it can fill only that one's slots.
With 32 idle slots and 2 s a step, 30 files and a merge took as long as a client's own fan-out on one executor. They took 6.1 s against 4.1 s on two runners, and 10.1 s against 6.1 s on four partitions.
Closing that gap needs executors that lend idle slots, or items that are handed out by themselves.

## What chains pay

Thousands of instructions for each step of a job of five, counted by Cachegrind over a leader, a ledger, an executor and a router in one process, with no I/O:

| change | before | after |
| --- | --- | --- |
| `JobProgress`, step ids and branches | 948 | 985 |
| Stored types, `PromptSize` and `TaskError` | 980 | 990 |
| Graphs, with one built for every job | 989 | 1,035 |
| No graph for a chain | 1,041 | 998 |

That leaves about 5% more in these cores. It is spread over many small calls, of which none stands out in a profile. Whole processes were not compared.

## Reading the contract

"Default prompts hold the earlier rounds" does not say whose. They are held for the steps after the loop too, as if it were unrolled, which also keeps the prefix that servers have cached.
