# Usage that can be billed

## The problem

In a trial of 0.7.0, tenants with 83,385 and 95 prompt tokens had identical rows in the report. The report had no money, was empty after 10,000 background jobs, and forgot jobs after `retention_s`.
The metrics had tokens by tenant, but began again at each restart.

## Options

| option | outcome |
| --- | --- |
| Add prompts and money to each job's facts in the archive | It is exact for committed steps. But it leaves with the job's retention, and knows nothing of discarded attempts or of requests that make no job. |
| One document with running totals for every process | Each commit would write every day's rows for every process. |
| A document for each day, and numbered batches | Chosen. |

A process sends one batch at a time, until it hears that the batch is committed. The day's page holds each process's last number beside the totals, in the same commit, so a repeat after a fail-over counts once.
A page is written whole, so the leader paces its commits by the page's size. Processes are sent every other document, and these are left out of that.

Discarded work is the difference of two sums: all requests as they end, and outputs as they are committed. That needs no record of which attempt won.

## Who counts a committed step

At first the executor counted an answer on hearing that it was committed. It does not hear that if the lead changes with the output in flight, or if the job has moved. Five planned restarts under load left 3 of 5,129 answers among the discarded.

| option | outcome |
| --- | --- |
| The leader counts as it applies the record | It has the same gap. A leader that hands over stops serving before its last entries commit, and its successor begins to serve only after them. The simulator's planted bug "only a leader bills" is this design. |
| The record carries its bill, and every replica keeps totals | It alone would be exact through a crash. But the totals would enter checkpoints, recovery and repartitioning, and every record would grow. It was not built. |
| The process that proposed the entry counts it, whatever its role is by then | Chosen (`leader/billing.py`). An entry has one proposer, so nothing is counted twice. |

The executor sends the bill beside the output, so the leader unpacks nothing and no stored format changes. The proposer remembers the entry's term and index, and asks the log's lineage whether that position was committed.
Watching for the record itself would miss a replica that was cut off and then took a checkpoint, which the simulator reached within 60 schedules.
A process now counts steps that its siblings ran, so a stop has one more meeting of a node's processes, before their last reports.

The simulator now checks in every schedule that each process has counted exactly the committed outputs of the terms that it led. On three real nodes with two partitions, nine planned restarts under load gave 4,592 answers for 4,592 committed steps, and equal output tokens. The earlier code lost 3 of 4,279 over seven restarts of the same load. Eleven pauses, cuts and restarts under mixed load gave 1,247 of 1,247.
The price is that a request and its commit may be counted by different processes, so a crash can lose one and keep the other.

## What is left

Quotas and money have since joined these pages in [one ledger](one-ledger.md).
A crashed process's open paid requests are in the money ledger at their worst case, but not in a tenant's `worst_case_cost`.
