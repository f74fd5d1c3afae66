# Finding late and wrong jobs

## The problem

`keelhaul explain` needs a job's id, and in a trial of 0.7.0 nothing led from last Tuesday's misses to their ids. A list could not filter by outcome, and a report always ended now.

## Lists

| option | outcome |
| --- | --- |
| Read every job of the period | It needs no index, but a page of rare jobs may lie among millions. It serves for jobs of earlier releases. |
| Use the reports' sums to find the ticks that have such jobs, and read only those | It would cover earlier releases too. But a busy tick has thousands of jobs, so 50 wrong ones would take hundreds of thousands of reads. |
| New columns in the index | Sealed indexes never change, so every query would need a second form for the old ones. A verdict also comes later than its job, often in another segment. |
| Marks in the table of tags | Chosen. The format stays, and the directory already leads a tag to the segments and uploads that have it. |

A late job's row gets a mark, and so does a verdict's, which now names its job and that job's time. A mark is a number, so no tag can equal it.
A background job is left out of reports, but its facts say how late it was, so it gets the mark too.
Marks only propose jobs. Each is then read, which applies the other filters and drops a job that has been erased or has expired before its verdict.
A search stops after half a second and returns a cursor, so a list that no mark narrows is slow, but never fails for that.

## Reports

The sums already had a tick for every 10 s, so a period's end is one more bound. A roll-up that spans the end is replaced by its parts. Later segments must still be read, since a verdict counts in its job's tick.
Subtracting two reports that both end now would have needed no change to the archive, but a job that ended between the two reads would be counted wrongly.

## Among 20 million jobs

`benchmarks/production/many_kept.py` filled one node's archive with a day's 20 million rows, of which one in 1,000 was late and one in 100,000 wrong. The node ran a load of jobs on three shared cores, and each question was asked once a second, for three rounds.

| half a day back | seconds |
| --- | --- |
| 50 late jobs | 0.02 to 0.56 |
| 50 wrong jobs | 0.11 to 0.57 |
| An hour's report | 0.05 to 0.34 |

Three of 82 lists ran out of time and gave a short page with a cursor. Beside a day's report and a list of 1,000 jobs each second, the slowest took 1.24 s. That was before a verdict's mark was trusted without a second read.

It was measured again for the release, on two cores that the node shared with its load and its model servers.

| question | seconds | times asked |
| --- | --- | --- |
| 50 late or 50 wrong jobs, on an idle node | 0.03 to 0.13 | 6 |
| The same with a tenant, a workflow, a tag or both outcomes | 0.04 to 0.51 | 21 |
| 1,000 late jobs | 0.38 to 0.44 | 3 |
| `keelhaul jobs --late` or `--wrong`, of which 0.5 s is the command's start | 0.45 to 0.63 | 6 |
| 50 late jobs, under load and beside four other questions a second | 0.03 to 0.73 | 52 |
| 50 wrong jobs, likewise | 0.12 to 0.995 | 43 |

Under that load 26 of the 95 lists gave a short page with a cursor. Paging gave all 20,000 late jobs in order in 8.7 s, and all 200 wrong ones in 0.4 s.
Lists from a bucket, and those of earlier releases' jobs, were tested but not timed.
