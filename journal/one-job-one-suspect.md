# A job's parallel steps are one suspect

## The problem

[One wide job crashed a whole pool](bugs/S105-items-crash-the-pool.md). Until a server loses a request, such a job looks just like a sound one.
So whatever starts all of a sound job's steps at once also starts all of a harmful one's. The least that it can cost is the fewest servers that hold them.

## Options

| option | result |
| --- | --- |
| Send two steps first, and the rest after a first token | Undone. Sound jobs of 11 s missed a time-out of 20 s. |
| Never use more than four servers before an answer | Not built. Wider jobs would wait in the same way. |
| Copy each crash into every step's own count | Not built. Two restarts of a pool would fail a sound job. |
| **Pack the steps, and hold them only after a loss** | Chosen. Jobs of 4 to 20 steps cost at most five servers of 16. With 4 items it had been 14. |

## The design

`routing/pool/footprint.py` holds the servers that a job has reached. Its steps spread over three, and then fill the emptiest other one.
After a loss they stay on the servers that they have, or try one new one. An answer, or a request that gets past the point of the loss, clears the job.
It fails after two retries in a row that each met a like crash, since servers that die together may have met one outage.

## When five is not the limit

At first nothing went past five servers, and sound jobs timed out beside idle ones ([J125](bugs/J125-wide-job-stays-on-a-dead-model.md), [J129](bugs/J129-wide-job-stays-on-hung-servers.md), [J130](bugs/J130-wide-job-held-by-stream-400s.md)).
A job now gets one more server where waiting settles nothing. A harmful job that looks the same costs that server too.
We did not build a further try after each doubling pause, since a harmful job would then take the whole pool in time.

## What it costs

- In an idle pool, a job's items share three servers where each had its own, so they decode in larger batches. On 16 mock servers that decode half as fast when full, 48 items took 8.4 s, not 5.0 (one run).
- If exactly the five or more servers of a sound job die, and their model has others of which none has failed, it waits for one of them to return, for up to 10 minutes.
- The job's count stays with its executor. Only each step's own count moves.

The routing benchmark's misses equal 0.6.0's in three tiny tuning worlds of the row `scored`, at 18.8%. No other row was run.
