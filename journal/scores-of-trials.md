# Comparing models on prose

## The problem

In a trial of 0.7.0, a candidate that always said "No idea" looked as good as the old model. The judge graded none of the trial's outputs and no stream, no report showed a score, and 16 of 20 sessions fell into both arms.

## Which jobs are scored

The process that takes a job draws whether it is sampled. Only a sampled job's answer counts in reports, because the router has other outputs graded when it doubts them, and their mean would be too low.
A quarter of a trial's jobs are sampled, and as many of the rest, so a trial of 1% adds grades for half a percent of all jobs. A session's arm comes from a keyed hash of its id, so nothing is stored.

## When the judge is asked

| option | outcome |
| --- | --- |
| Before each step's commit, as for any other grade | Built first, since the score was then part of the step and needed no record. But every step of a sampled job waited for the judge. And outside the trial a low grade could lead to a second attempt, which flattered that arm. |
| After the commit, with the score kept like a verdict | The score would name its job. Erasure, recovery and backups would each have had to know of a third row for one job. |
| After the commit, with a score that names no job | Chosen. Its row holds a tenant, a workflow, a trial and a number, and expires like any other. |

The executor acts when it hears that a job's last output is committed. If that output has a score already, it sends the score to its leader. Otherwise it asks the judge first, on a task of its own that outlasts the job.
So a job costs one grade and not one for each step, and being sampled changes nothing about how it is routed.

An open job has an answer for each turn. At first a turn of only the client's outputs counted the earlier answer again, as an independent tester (a model) found.

Such a grade gets the judge's next free slot, as any grade does, since prices keep a strong model full. No more of them wait than the judge has slots, and none lasts over 10 s.
A score is sent once. A fail-over or a stop therefore loses the scores that were under way, which makes the sample smaller but counts nothing twice.

With a judge that takes 0.5 s, 100 chats ran in turn on one node, three times with each design. Before, 24 to 28 of them took over 0.4 s, and the 90th percentile was 517 ms. Now none does, it is 16 to 19 ms, and 23 to 30 are scored.
