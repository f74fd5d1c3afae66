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

## What is left

The aim was one ledger for usage, quotas and money. This is its committed half for tokens. Quotas still replicate their own window (`telemetry/token_window.py`), and money has its own document.
The next step is to put the quotas' minute into these batches, with the estimates for open requests that it has today, and to delete that window.
An executor counts an answer on hearing that it is committed, and may not hear that if the leader changes. Counting as the leader applies the record would close that gap, but the leader would have to unpack every output.
A crashed process's open paid requests are in the money ledger at their worst case, but not in a tenant's `worst_case_cost`.
