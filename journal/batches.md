# OpenAI's Batch and Files

## The problem

Teams keep nightly scripts for OpenAI's Batch API, and in 0.7.0 those got 404. The aim was a thin layer on background jobs, with no replication of its own, in which a batch of 50,000 lines or 200 MB survives any node's death.
Three things stood in the way: a body has at most 8 MiB, submitting the lines outlasts a request, and the default retention is no longer than a batch's window.

## What was chosen

Everything is a job, so tenants, tags, retention, backups, the bucket and recovery need no new code. No record, message or file format changed.

| part | how it is kept |
| --- | --- |
| A file | A job for each 512 KiB, with the bytes as its input, and a last job that lists them. Each has one step with a fixed `output`, so no model is called. |
| A batch | An open job, its record. Each note of progress is an append, which is a compare-and-swap, so two feeders cannot both end it. |
| Cancelling and expiry | A second open job, the switch, whose time-out is the window. |
| A line | A background job under the key of its batch and number. |
| The feeder | A task in the process that leads the record's log. It finds records in its own memory once a second, so an idle cluster sends nothing for it. |

A new feeder starts from the first line. The keys give it the jobs that exist, so it needs no saved position, and there is one path for the first run and for every recovery.

## What was ruled out

These were ruled out by reading the code, and not built.

| option | why not |
| --- | --- |
| Cancelling by an append to the record | An append can be refused, as on a full disk, and a cancel cannot. |
| Feeding a window of lines at a time | One line that waits for a model would hold up the rest. Background jobs already queue cheaply, under a limit on memory. |
| Counting by tag at each poll | Each poll would list 50,000 jobs. |
| Writing output as lines end | Its first pieces would expire up to a day before the batch's. |
| Holding the input and the answers in open jobs, past the retention | Every node would keep them in memory, in the room that the lines need. So the window ends just before the input expires. |
| A hidden tenant for the layer's own jobs | Lists would be cleaner, but erasure by tag and the tenant's shares would need code of their own. |
| Embeddings as lines | They make no job, so nothing would keep a vector between its request and the batch's end. |

## Erasure

A call on a tag spares jobs that come after its bound, and a feeder goes on making them. So the call treats a record specially: it erases the switch, erases whatever has the batch's own tag, and reports `done` only once the feeder has ended the record.

The first version stopped there, and the independent tester (a model) broke it. A feeder that was paused during an erasure woke, submitted the lines that it held, and stored 116 jobs with the erased text.

| fence | outcome |
| --- | --- |
| The feeder checks its lead, or a lease on its own clock | Not built. A submit that is already on its way passes any such check. |
| The leader accepts a line only while the switch is in its own log | Not built. It is exact, but puts a whole batch in one partition, and fails once partitions are added. |
| Use up the keys that the old feeder could still use | Chosen. It needs nothing new of any leader. |

A feeder takes a gate's key before each 250 lines. Whoever ends the batch takes the first free gate, and then every unused key of the run before it. Output pieces have numbered keys, so taking the next one stops their writer.
The fence also tells a cancel which lines never had a job, and so need no look-up.

The tester also had an operator delete a job that posed as a file, and listed another tenant's job as its piece. Ids in a job are now followed only within that job's tenant.

With a node paused, three of eight erasures took about 48 s in place of 5 s, all after the batch had ended. Twelve tries with more logging did not repeat that, but showed that a fence's 250 submits at once were refused for lack of CPU. They now go 25 at a time. That this was the cause is a guess.

## Answers that expired behind a quota

At first the layer's own jobs were admitted like any of the tenant's, and the manual said that a batch's end waits for the quota. That was thought to cost only time.
The tester showed that it loses data. Accepted jobs keep a tenant over its quota for as long as its backlog lasts, and meanwhile retention takes the answers.

| with `retention_s = 120`, one run each | before | after |
| --- | --- | --- |
| A batch of 100 lines expires over its quota | 16 of 63 answers lost | none of 70 lost |
| All 8 lines are answered, and other jobs keep the tenant over its quota | `failed`, with no output | `completed`, with all 8 |

Everything that can refuse the feeder was then listed.

| refusal | now |
| --- | --- |
| The quota | The leader applies it only to a job or an append that may use tokens, whoever sends it. An upload and a new batch ask for it themselves. |
| A spent budget | It never applied to steps with a fixed `output`. It holds lines until the window ends, and the output is then written. In one run, all 39 answers that the budget paid for were in it. |
| The room for background jobs, and a leader's spare CPU | Either can be lacking for hours. The record, gates, fences and output have a hidden tag that passes both. |
| A process's memory of recent refusals | It is kept by sender, and jobs with that tag are a sender of their own. |
| A full disk, a congested log, a process whose reads are at risk | These still refuse. The copy itself needs the disk and the reads. |

Letting every job that calls no model pass the limits on room and CPU was ruled out, since any tenant could then fill the memory. No client can give the tag. The feeder ends each such job as soon as it is saved, and a record needs a switch, which is admitted like any background job.

## What it costs

Three nodes with two partitions, the official client and a model server that answers at once all shared two cores. Each figure is from one run.

| | 10 lines | 50,000 lines, 208 MB |
| --- | --- | --- |
| Upload | 0.05 s | 7.3 s |
| Download of that file | under 0.01 s | 1.1 s |
| Creating the batch | 0.1 s | 0.06 s |
| From then to `completed` | 0.45 s | 129 s, of which about 15 s copy the answers |
| A node's peak memory, from 138 MB at rest | 138 MB | 343 to 360 MB |

The nodes used 4 ms of CPU a line in all, half of it in the feeder's process, so the two cores were the limit.
Before the fences, the large batch took 198 s through six kills, and gave each line once. A feeder that took over at line 40,000 needed a minute to get back there. A real pool would still have had those lines queued.
Through nginx, an upload of 83 MB succeeded while a node was killed, in both of two tries.

## What is left

- A line that a quota or budget refuses holds up the lines after it.
- Answers are copied only at a batch's end. They are lost if the cluster is down, has no disk or serves no reads from the end of the window until they expire, which is at least 15 minutes later under the default retention.
- Lists and the feed show the layer's own jobs, most of them as cancelled.
