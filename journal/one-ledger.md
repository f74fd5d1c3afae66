# One ledger for money, quotas and usage

## The problem

Three mechanisms counted what a process uses, each with its own message and loop. Money and usage were committed. Quotas had a replication protocol of their own, with a file on each node, to save one log entry a second.
That protocol needed rules for whose copy a new leader goes on from, and still left B179. The leader also unpacked the money's document for every commit, and went through every process's loans for every request.

## What was chosen

A process sends one report, and the first partition's leader adds it to running totals in memory (`runtime/treasury.py`). A revision is written only on top of the one that those totals were read from, so a deposed leader's totals are simply dropped. Processes repeat what they have not heard is committed.

| option | outcome |
| --- | --- |
| One document for everything | Each paid request would write the day's usage too, which may be a megabyte. |
| Three pages, with an answer that waits for all | Money would wait for the pace of usage, which is half a second or more. |
| Three pages, with an answer that waits only for money and says how much of the rest is committed | Chosen. A batch is usually sent twice. |

The money's page keeps 0.7.0's format. A leader takes that release's file of tokens as the readings of one further process, so the nodes' copies count once.

| how a process learns that a tenant is at its quota | outcome |
| --- | --- |
| It is sent the minute's page, like other documents | That is the whole page for every process, twice a second. |
| In its receipt | It would refuse or hold jobs at each start until its first receipt, which comes after it is ready. |
| A small document that lists only such tenants | Chosen. It comes with the settings, which a process needs before it is ready anyway. That closes B179. |

The counts are committed before the list, so no fail-over can undo a refusal. The money's page used to be sent to every process too, for no purpose, and no longer is.

## What a request for money costs

This is the leader's CPU in the ledger's own code: taking the report, packing the page and working out the balances. A day's spending of three tenants was in the page, and every process had a request open. Old and new ran in turn, three times.

| processes | requests in one commit | before, ms a request | after |
| --- | --- | --- | --- |
| 12 | 1 | 0.27 to 0.46 | 0.06 to 0.10 |
| 530 | 1 | 1.66 to 2.50 | 0.10 to 0.14 |
| 530 | 10 | 1.04 to 1.69 | 0.02 to 0.03 |

Each commit still writes the whole page, which is 13 kB with 530 processes.

## What it costs, and what is left

- While tenants with quotas use tokens, the first partition commits up to four more entries a second. Each node used to write a file once a second instead.
- The minute's page is written whole. With 1,000 busy tenants that have quotas it is 129 kB and takes 9 ms, and with 5,000 it is 646 kB and is written every 2.5 s. By that arithmetic, refusals come later than the promised 5 s at about 7,000.
- After a long outage of every node, a tenant that was at its quota is refused until the first report, for about a second.
- B176 is about pricing a job that has timed out, and K42 is about a provider's late bill. Those mechanisms stay, and so do the bugs.
