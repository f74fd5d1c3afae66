# The first version

The tag `first-version` is commit `8bee596b4601b5e06caf371cd0b1ab4f4b448622`. It is the whole system
with a simple routing rule: at each step, the most confident model among those whose predicted
tokens in flight are within a slack of the least loaded one. Later versions are measured against it.
`keelhaul load` speaks only the public API, so it can still drive it.

## Its figures

`keelhaul demo --scale 1 --duration 300`, once calm and once with `--kill 5`. Both ran on `5d6664c`,
eighteen minutes before the tag, with the same router. The 32-core machine was badly oversubscribed
by other work (load average 60 to 430), so the counts mean something and the latencies do not. The
tag itself is timed on a quiet machine in [the old tables](figures-before-0.8.0.md).

| | calm | 5 of 12 nodes killed at 150 s |
| --- | --- | --- |
| offered, acknowledged, completed, chains verified | 149,668 each | 149,668 each |
| busy, failed, lost | 0 | 0 |
| tokens reserved and streams open afterwards | 0 | 0 |
| miss rate | 26.3% | 25.9% |
| job time, mean and p99 | 18.6 s, 111 s | 19.6 s, 116 s |
| slots in use: small, medium, large | 76%, 43%, 7% | 75%, 51%, 13% |
| acknowledgement p99 | 370 ms | 1,061 ms |

## What it showed

- **The rule wastes the large models.** They ran at 7% while a quarter of the jobs came out wrong. It
  takes a score as a chance of being right, and the large model's scores are on a harsher scale.
- **Killing five nodes lowered the miss rate.** That is no virtue of fail-over. The new owners
  happened to use the large models more, and this rule's choices matter more than the outage.
- **A run takes six minutes to drain.** The longest jobs have eight steps of thousands of tokens. We
  first took that for a stuck queue, until a job's record showed each step starting on time.
- **Being starved of CPU cost no job.** That was an accident of the machine, but a useful test of
  timers that stand still while their process is stalled.

## The same two runs with the final router

On `515a853`, again on an oversubscribed machine.

| | calm | 5 of 12 nodes killed at 150 s |
| --- | --- | --- |
| offered; busy | 149,668; 0 | 149,668; 233, all within 10 s of the kill |
| acknowledged, and chains verified | 149,668 | 149,435 |
| failed; lost | 1, timed out at 900 s; 0 | 0; 0 |
| tokens reserved and streams open afterwards | 0 | 0 |
| miss rate | 14.0% | 14.0% |
| job time, mean and p99 | 28.9 s, 141 s | 29.2 s, 149 s |
| slots in use: small, medium, large | 66%, 99%, 99% | 67%, 99%, 99% |

Misses nearly halved, and jobs take half as long again. We did not find out whether the 233 refusals
came from the router's admission or from a worker shedding load.
