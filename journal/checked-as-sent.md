# Checking a request as what it is when it is sent

A request was checked when the router chose it, and built later from a task and a table of names that could both have changed
([S77](bugs/S77-side-request-sends-the-next-step.md)). The settings behind the check could be of any age ([S78](bugs/S78-returning-runner-ignores-a-limit.md)).

## Where the check goes

A request can wait for a shared slot, money, a list of models and a connection, and may be sent again in another dialect or on a new connection. Only the first two were followed by a check.
We could have added one after each, or refused any attempt whose task had moved on. Both leave the next wait to be forgotten. So the attempt holds its inputs and model, and the check is in the one function that writes a request.

It compares whole models. Any change, even to an unrelated field, thus sends an unsent attempt back to its router, which costs little and needs no list of the fields that matter.

Probes had the same fault, and sent a moved model's new key to its old server. They now take the model that lists the server.

## How old the settings may be

| option | verdict |
| --- | --- |
| Run only while the lease of 4.5 s holds | A new tenant's key and limit arrive together at one process. Another could run its jobs without the limit until it next asks. |
| Wait for news that is later than the job's arrival | Exact, but it adds at least part of a 250 ms poll to every job. |
| Send the leader's version with the slots | Only the first partition's leader is sure to have the newest. |
| Store the accepting process's version with the job | Chosen. It costs nothing while settings stand still, and survives a change of leader. |

Two rules of time complete it. A recovery can set versions back, so news from after the job's arrival always suffices. And an old job must not escape a later limit by moving to a process that was cut off, so the settings must have been current within a lease of its arrival.

We first gave `Appended` a field. Its default is not left out of an array, so 0.6.0 would have dropped it and stored other bytes than its peers. The version now follows the packed steps in a skippable frame, which 0.6.0 keeps and ignores. A submit's is a member of its packed request.

**Cost.** While the first partition has had no leader for 4.5 s, jobs that move between executors wait for one.

## The seeded test

`tests/contract/runtime/test_isolation_under_change.py` uses real processes, because the drivers read clocks and open sockets, and because it had to run unchanged on 0.6.0. So a seed fixes the events but not their timing.
Its servers know only which pool each text and key was meant for. With 8 clients, one run on 0.6.0 did not show S77. With 24, each of the two seeds tried did.
