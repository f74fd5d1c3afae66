# Lending slots between partitions and executors

## The problem

A job stays in one partition and on one executor, and could use only that executor's slots. This showed in two ways.

- **J6.** A partition whose own servers of a model were all down let its jobs time out beside the others' idle servers. Dealing whole servers in large pools had widened that.
- **Wide jobs.** An independent tester (a model) timed a review of 30 files on 32 slots against the same calls made by the client. It took 10.1 s against 6.1 on four partitions, and 6.1 against 4.1 on two runners.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Use the others' servers without asking | A server gets more requests than its slots, for as long as the outage lasts. |
| Commit a list of dead servers, and deal the rest again | Every partition's slots move, each may be used twice for a step, and wide jobs gain nothing. |
| Send a job's items to other executors | A job's text, progress and hand-out would be in several places. It does nothing for J6. |
| **Leaders lend slots** | One request and its answer serve both. Nothing is sent while nobody needs anything, but for one round in each term. |

A loan reuses what moves a slot between executors: the last holder's open requests count as occupied. So a test can check at every tick that no server is overfilled, under random needs and lost answers.

| the borrower | gets from each lender |
| --- | --- |
| Has lost over half of a model's slots | The difference in working slots, over the number of partitions. That levels them, however many are starved. The last slots go round in turns of 2 s. |
| Has a job with six or more steps to run at once | Its part of what is lacking. The lender keeps a quarter of its slots, and two for each of its own steps, so a busy pool lends nothing. |

Within a partition no message is needed: the leader weighs its holders by their wide jobs, as far as slots are idle.

## Measured

Twelve nodes on three busy cores, one server, and steps of 2 s. The review has 30 items and a merge, so 4 s is the floor. Three runs each, in turn.

| slots | partitions | runners | one job, s | the client's fan-out, s |
| --- | --- | --- | --- | --- |
| 32 | 1, the default | 0 | 4.11, 4.17, 4.23 | 4.31, 4.47, 4.21 |
| 32 | 1 | 2 | 4.24, 4.26, 4.20 | 4.33, 4.21, 4.21 |
| 32 | 4 | 0 | 6.36, 6.29, 6.61 | 6.60, 6.84, 6.74 |
| 64 | 4 | 0 | 4.31, 4.53, 4.54 | 4.43, 4.99, 4.47 |

The first row borrows nothing. In the third, the job gets 26 slots, and the client's calls fall unevenly on the partitions, so both need a second round.

On three nodes with 32 slots, one tenant sent five jobs of 60 items while another sent five small jobs a second. Steps took 0.3 to 1.2 s. One run each, and the server never had over 30 requests.

| | a wide job, s: without lending | with it | the small jobs' mean, s: without | with |
| --- | --- | --- | --- | --- |
| Four partitions | 7.0 to 7.9 | 2.4 to 3.0 | 0.82 | 0.77 |
| Two partitions and two runners | 6.1 to 7.7 | 2.6 to 2.8 | 0.75 | 0.78 |

## What failed, and what is left

- At first the holders were weighed again only when a job's width changed. New jobs at another holder then waited behind a wide job. A test caught it.
- Lending was at first off while a repartition waited for older jobs. An independent tester (a model) showed that such a job on dead servers then never ended, and kept it off.
- A lender's new leader learns of a loan only from the next plea, so lent slots may be used twice for a step.
- Borrowed slots come after a tick or two of 0.1 s. Items that are shorter than that gain nothing.
- Two older mechanisms could now go: running all jobs in one process when a model has fewer slots than there are partitions, and the loans after a repartition. Neither was tried.
