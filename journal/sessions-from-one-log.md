# A session follows from one log

## The problem

Up to 0.7.0 a call's job lived in its key's partition, and its session in the memory of another partition's leader. Each call joined its session there, had its offer of a deadline committed, was submitted, and then reported back. That was a home-made transaction between two logs.

- It had 36 bugs in one release, and ten stayed open. Nearly all were one question: what if the home never hears whether a call was accepted?
- With 60 ms between zones, a session's first token took twice as long as a plain chat's.
- A conversation's turns were spread over every partition, so nothing could store or cache them together.
- The log kept 32,000 sessions. A load of 300,000 jobs a minute, sent as sessions, keeps about 150,000 alive in one partition.

[The first design](sessions.md) ruled out sending a session's calls to one partition, because a keyed repeat might name another session. That rule was the wrong thing to take as fixed. No client changes its session between two tries of one request.

## The design

A key is scoped to its session, and the first four bytes of a call's key hash come from the session's id. So everything that finds a job by its key or id works as before, also after a `repartition`.

The leader writes the call's place into its `Accepted` record: the session's start, its deadline and the number of earlier calls. The record needs no earlier one, so a session that comes from another partition needs no record of its own. Replicas add the calls' ends, which they see anyway.

| question | chosen | the other ways |
| --- | --- | --- |
| Where the place is stored | In the record's header. A reader joins it to the request. | In the packed request, as before. The leader would unpack and pack every call. |
| Two first calls are offered to executors at once, with different deadlines | The first to be admitted begins the session. The other is turned back, and its sender tries again under a new job id, 20 ms later. | Making the second wait for the first one's verdict was C187. Changing its record after the offer leaves an executor with the old one, which it would put in the archive if the leader changed just then. |
| The earlier steps, for routing | The executor sends each committed step's figures with its output, and the leader keeps them in memory. | Reading the previous call's job, as before, costs a read for each call. Replicating them would make every replica unpack outputs. |
| How a process knows that a session has begun, so as to spare it in an overload | It asks a replica, but only while it would hold back a new session of that kind. | Asking for every call costs a message. Remembering in each process fails when calls go to any node. |
| The clock | The log's alone. | Adding outages by wall clocks took a protocol among the nodes and had its own bugs (W196, W212). The cost is that a session is not older after every machine was off. |
| A full table | New sessions get `busy`, by the same rule of shares as memory. | Dropping the oldest needed a filter and a search to find them again (W141). |

A job and its verdict are paired, in three places in the archive, by the first eight bytes of their key hashes. Within one session only four of those now differ. Two calls that are stored in one batch thus look alike with a chance of one in four billion, and a report could then be off by one verdict. That was accepted. The other twelve bytes keep the keys themselves apart.

## What earlier releases stored

- **Keys.** A keyed call also asks the partition that its unscoped key names. Each new acceptance says that its key is scoped, so a partition knows when the last earlier job has expired, and each process then stops asking. A marker in the log would have done too, but every log would have needed one more kind of record.
- **Sessions.** 0.7.0's records are read as they are. They do not say when the last call ended, and 0.6.0 saved nothing. So a session that the table lacks is looked for among the earlier release's jobs, until the last of those ended five minutes ago. The first version read only 0.7.0's records, and would have lost 0.6.0's deadlines.
- A cluster that 0.8.0 formed asks neither.

## Measured

Three nodes with 60 ms between them, on three busy cores. Each figure is the median in ms of one run of about 100 calls, and the releases ran in turn.

| first token | a plain chat | a session's call |
| --- | --- | --- |
| 0.7.0 | 245 | 480 |
| One log | 208 | 210 |

The same work as whole jobs and as sessions, on three real nodes with three partitions, at 95% of the capacity of the world `quillmark`. Each figure is one seed's run of about 1,560 jobs.

| | missed | the nodes' CPU, s |
| --- | --- | --- |
| Whole jobs | 13.3, 12.2, 14.1% | 125, 132, 137 |
| Sessions | 13.8, 12.8, 14.2% | 175, 190, 198 |

That was too few jobs to tell one point apart, so [a later run](../benchmarks/sessions.md#on-real-processes) sent 16,406 jobs each way through one partition. Whole jobs missed 13.7%, and sessions 13.2%. The error of that difference is about 0.4 points.
The first run of sessions with seed 1 shared its cores with a test suite. It refused 372 sessions and missed 22.5%, and was run again alone. Sessions take 1.43 times the CPU, so they are refused sooner when that runs out.

With 320,000 sessions in one table:

| | |
| --- | --- |
| Memory for each | 298 bytes, on every replica |
| A checkpoint's bytes for each | 57 |
| A replica's CPU for a call and its end | 5 µs |
| Taking a checkpoint's image, on the event loop; encoding it, on a thread | 18 ms; 60 ms |
| Loading it | 0.7 s |

One real node began 282,022 sessions in 270 s and refused none. A sample of 5,500 had kept their deadlines, and so had another after the node was killed and started again. The run stopped there because the first sessions would soon have been idle for five minutes.
The leader's own check, run alone at full size, refuses a tenant after 320,001 sessions and still takes another tenant's.

## Tests

`tests/simulation/sessions.py` sends random calls, repeats, cancellations and deletions under the simulator's faults, and checks each committed call against the manual's rules. It catches three planted bugs. It replaces 22 files of tests, which each staged one way to lose a report.

Those that used only the HTTP API were first run once against the new code. All passed but these:

- Four files required the time with every machine off to count.
- Two could no longer stage their faults. One used a key from outside the session to get a call refused, and the other killed a node between a call's commit and its report.

## A row with an earlier number

One of the 7,950 schedules of `make simulate` found an ended job whose row differed from its log: the call was the session's third in the log, and its second in the row.
A leader numbers a call when it offers it to an executor, and again when it proposes it. Another call had overtaken this one in between. The executor then packed the row from the record that it had been offered.

No client could see that, since a row's number is only compared with zero, and a call whose number moves from or to zero is refused. But a row must equal its log.
The leader now packs the row itself for such a call. Refusing the call instead would have made many overlapping calls of one session start again.
