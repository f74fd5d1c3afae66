# Half the disk for each kept job

## The problem

Every node keeps every job for a day: 190 GB at today's load, and 3.2 TB at a million a minute. A job of
five steps took 4.1 to 5.4 KB, of which about 2 KB was routing records with their field names and 64-bit
floats. The rest was text, compressed one step at a time. The aim was half, at no cost in CPU. Whatever a
replica does is paid twelve times, and whatever a job's author does, once.

## Text

Bytes and µs for one job's text alone, on 600 jobs each. "Real" is an MMLU-Pro or GSM8K question with five
models' answers to it as the steps. The dictionary here was trained on this project's documents.

| way | simulated, 6,371 B | MMLU-Pro, 3,109 B | GSM8K, 3,118 B | µs on MMLU-Pro |
| --- | --- | --- | --- | --- |
| each step alone, level 1, as in 0.3.0 | 2,335 | 1,408 | 1,679 | 51 |
| and a dictionary | 2,126 | 1,298 | 1,511 | 22 |
| and level 3 | 1,980 | 1,227 | 1,418 | 32 |
| each step with the 16 KB before it as its dictionary | 1,617 | 1,013 | 1,043 | 139, and 70 more for each read |
| **the whole job at once, level 3, with a dictionary** | 1,411 | 841 | 841 | 19 |

- *We expected the dictionary to do most of it.* It gives 8 to 15%. One trained on other MMLU-Pro answers gave
  31% on MMLU-Pro and 19% on GSM8K, so the large gains come only from knowing the traffic, and tenants' text must
  not outlive its deletion. A list of the 4,000 commonest words was worse than our documents, and slower, since it has no
  entropy tables. Those tables are why a dictionary halves the CPU.
- *Steps share more than a dictionary can know.* They quote the question and each other. Five answers to
  one question may overlap more than a plan, a solution and a check do, so the real columns may flatter this.
- *Chaining steps* would also shrink the log, but the library makes a new context for each dictionary, and a step
  packed against the wrong predecessor would be lost for good.
- *Each replica compressing the whole job* would cost twelve times 70 µs.

So the leader does it once, in the entry that ends the job, and replicas archive those bytes without encoding
anything. The entry says how many earlier entries it holds. If another slips in before it commits, replicas ignore it
and keep the records as they are. Jobs over 64 KiB are left alone, which bounds the leader's pause. Level 6
saved 5% more for about 100 µs.

## Routing records

Their numbers are already rounded to three or four digits. As JSON arrays they take about 70 bytes an attempt once
compressed, and come back exactly. 16-bit floats might halve that, but would change what clients read and need a
conversion for each field in Python, so they were not built.

## Result

`benchmarks/storage/job_size.py`, on the same 3,852 jobs, alternately with 0.3.0. Disk includes the catalog.

| text | disk, 0.3.0 | without the dictionary | **chosen** | ratio | log, 0.3.0 and chosen |
| --- | --- | --- | --- | --- | --- |
| simulated, 7,772 characters | 5,394 | 2,764 | 2,562 | 0.47 | 5,120 and 5,598 |
| MMLU-Pro, 3,189 | 4,091 | 2,028 | 1,809 | 0.44 | 3,818 and 3,823 |
| GSM8K, 3,493 | 4,669 | 2,164 | 1,921 | 0.41 | 4,396 and 4,218 |

Without the dictionary the log grew by a fifth, since a job now passes through it twice. That is why it stayed.
On a busy machine the leader spent 45 to 120 µs more a job, its authors 0 to 50 less, and each replica 2 to 17
less. Over 12 nodes that is even, within the noise. A single node pays about 50 µs a job.

The [facts for reports](results.md) later added 57 bytes, which makes the first two ratios 0.49 and 0.46.
Long outputs of real text will not halve, because there the text is most of the job.

## What every replica spends

On 12 real nodes at 500 jobs a second, on an overloaded machine, each node's log thread took 1.0 to 1.3% of a core, its archive
thread 0.7 to 1.1%, and the ledger about 4% of its loop. Nearly all of the ledger's samples were on lines that read a job's earlier entries.

| change | result |
| --- | --- |
| **A live job keeps its nonce, step count and size** | 4.8 µs an entry to 4.0, as medians of eight alternating runs with cold caches. Three of the eight pairs went the other way. |
| Check a batch of rows by run instead of by row | 23.9, 22.9 and 20.8 µs a row against 22.5, 22.6 and 18.8. Dropped. |
| Write each key to the index at once, and delete the buffer (`index_buffer.py`) | 51, 56 and 63 µs a row against 33, 36 and 35, and 16.8 KB written against 7.6, with 1.5 million held. The buffer stays, so format 1's newest keys are rebuilt at a start as they always were. |

## Format 1

Its rows are never rewritten. Each body says what it is by its first bytes, so old and new ones mix in one job. Only the catalog gains
a table and an index, in one transaction, which took 2.3 s for 3 million jobs. `tests/support/stored_cluster.py` has a release write a whole cluster and its backups, which a later one must then open.

The first upgrades under load broke two checks thousands of times: "a committed step never changes" and "one version is one state".
Both compare a checksum of the whole reply, and the new release adds fields and hides servers' addresses from tenants. The upgrade run
now takes its checksum over the other fields of 0.3.0. The stored clusters are read as an operator, and so check the addresses too.
