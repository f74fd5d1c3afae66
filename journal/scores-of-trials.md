# Comparing models on prose

## The problem

In a trial of 0.7.0, a candidate that always said "No idea" looked as good as the old model. The judge graded none of the trial's outputs and no stream, no report showed a score, and 16 of 20 sessions fell into both arms.

## What was chosen

The process that takes a job draws whether it is sampled. Only a sampled job's scores count in reports, because the router has other outputs graded when it doubts them, and their mean would be too low.
A quarter of a trial's jobs are sampled, and as many of the rest, so a trial of 1% adds grades for half a percent of all jobs. A session's arm comes from a keyed hash of its id, so nothing is stored.

| when to grade | outcome |
| --- | --- |
| After the commit | It would delay nobody. But the router would have to keep a step that has ended, and the score would need a record and a row of its own, like a verdict. It was not built. |
| Before the commit, as for any other grade | Chosen. The score is then part of the step, and reaches reports with the job's other facts. A sampled step waits for one short request, unless its deadline is near. A live stream's text has gone out by then. |

Outside the trial, a low grade may lead to a second attempt, as any grade may. So a sampled job there can be a little better than one that was not sampled.
