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
Marks only propose jobs. Each is then read, which applies the other filters and drops a job that has been erased or has expired before its verdict.
A search stops after half a second and returns a cursor, so a list that no mark narrows is slow, but never fails for that.

## Reports

The sums already had a tick for every 10 s, so a period's end is one more bound. A roll-up that spans the end is replaced by its parts. Later segments must still be read, since a verdict counts in its job's tick.
Subtracting two reports that both end now would have needed no change to the archive, but a job that ended between the two reads would be counted wrongly.
