# The promise check of the first fixes after 0.6.0, and its leads

An independent tester (a model) ran `keelhaul chaos stories` on 608e6445, and checked each record again with its own checker of the
product's five main promises. No run lost a job or gave a wrong answer.

| plan (seed) | result |
| --- | --- |
| `twelve-five` (622675), `leaders` (971919), `sleepers` (79057), `outages` (662709), `damage` (871117), `recoveries` (851326), `moves` (400224), `repartition` (43694), `revocations` (175929), `paid` (706043), `tricky` (148613) | No violation. |
| `worst-loss-3` (148450) | No violation, but it never came near its budget. |
| `bucket` (592633) | [S141](bugs/S141-cluster-is-its-own-rival.md). |
| `lost-disks` (422887) | Its cores were full (C82), and two calls got 504. |
| `known` (763842) | C13, which that plan provokes. |
| `cut-moves` (860856) | The first two leads below. |

No plan of overload ran. Another tester upgraded three loaded nodes and a runner from 0.6.0 four times, with a roll-back, a swap of
nodes and `finalize`, and found nothing. On 593dbc6c, `keelhaul demo --scale 1` verified all its 149,668 jobs.

Every tester of the fixes found faults that a fix had caused. Most were sound replies or reloads that a new guard refused.

## Leads

Each was seen once or only read, and has no test.

- Cutting off only a joining node moved jobs off both runners, and requests ran 6.3 s past a time-out.
- A planned hand-over redid a live step.
- A reload's consent holds one id for a model's other servers, so a rolling change may need a reload for each.
- A cut prompt whose other server only answers 429 fails after 30 s as `context_exceeded`, before its time-out.
