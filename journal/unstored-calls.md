# Calls that are not stored

## The problem

Keelhaul accepted `store: false` and ignored it. A pupil's chat that was sent with it stayed readable in full, and could go to the bucket. Chats could have no tags either, so erasing a person's tag reported success and missed them.

A call must still be saved while it runs, or the loss of a machine would lose it. So such a job is deleted 15 minutes after its end, which leaves time for a repeat under its key.

## The choices

| question | chosen | the other ways |
| --- | --- | --- |
| How a leader knows which jobs are due | Every replica lists them in its ledger, from the records. `recover` adds those that ended after its log did. | A hidden tag needs no memory, but each sweep would list it in every segment, also those in the bucket. |
| How they are deleted | By the very request that a client's `DELETE` makes. | Proposing the records directly would save reading each row. But it would race with feedback, a client's own deletion and the key's next job, all of which that request already handles. |
| How their text stays out of the bucket | An upload ends before the first such job that has yet to be deleted. | Leaving the rows out would put them in stubs, and every path that writes an upload again would have to know. The cost is that other jobs reach the bucket up to 15 minutes later. |

## Measured

Three nodes took 10,797 such chats of 20 KB in 25 s, with the 15 minutes set to 30 s. The last was gone 30.4 s after it ended, and the report still counted all of them. A chat took 3.1 ms of CPU over the three nodes, and its deletion 0.85 more. That was one run. Larger chats were not measured, and each deletion reads its job's row.
