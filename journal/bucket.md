# Ended jobs in a bucket

## The problem

An agent's job takes about 47 KB, so a month at 30,000 jobs a minute is 60 TB, on every node. A bucket can hold that once. But any majority must still finish any job
without it, deleted text must leave it, and a rehearsed recovery must not harm the live cluster's objects.

The plan was Kafka's: the leader uploads its sealed segments, and followers swap theirs for those. That does not fit. Each node cuts its own segments, and their sums count
deleted jobs, so a segment cannot be cut again at another node's boundary. A new leader's first segment would not even begin where the last upload ended.

## Decisions

The alternatives here were reasoned about, and not built.

| | chosen | instead of |
| --- | --- | --- |
| What is uploaded | Rows, read through the ordinary reader, with a new index. So each is checked, and mended from a peer, on its way. | The leader's files, or boundaries that all nodes derive from the log's clock. Converted and backfilled archives have no such boundaries. |
| What a node keeps | A stub for each of its own segments, with that segment's number, sums and directory terms. It asks each overlapping upload for its own range of rows. | Indexes that stay on disk, which is simpler, but takes over 100 bytes a job: 5% of a small one. Or summaries only in the bucket, which an empty node could not fetch in an outage. |
| Hiding a deleted job | Deletions never leave the disk. Whatever comes from the bucket is checked against them, so storing one needs no request, and a stale cache does no harm. | A list of hidden rows in each stub. Finding the rows needs the bucket, so an outage would stop the archive and then new jobs. |
| Knowing what to erase | `Deleted` names its row. The leader announces an upload first, and from then on the ledger notes such rows until `Erased` commits. | A cursor through the deletions. The leader's directory may never have had a deleted key, so it could not say which upload holds it. |
| Erasing | The part and the index are written again, with `If-Match`. | A key for each row, in one small object. That would make deleting a whole tenant far cheaper, but leaves the ciphertext, and adds a request to each read. |
| Dropping a copy | The leader reads each object back before it proposes. Each node then compares row numbers with the upload's index, and its stub keeps any row that is not there. | Trusting the record. A leader that could not read a row would make every other node drop the only good copies. |
| Part of a stub, for a node that was away | It is taken at once, and its sums are made later from the bucket. | Sending that part's rows, which fails in an outage just when the node is needed for a majority. |
| Waiting | A read on a disk's thread raises as soon as it meets a stub, and is repeated on another. In an outage only one such read waits at a time. | A second process, as first designed. |

`spec/bucket.pml` has the rules. With a rehearsal it holds in 14 million states, and each of eight safeguards has a counterexample without it. The announcement and the wait for the archive were added to the first model.

## Measurements

One run each, on three shared cores. `benchmarks/storage/bucket.py` ran three nodes and SeaweedFS for 210 s with `local_s = 20`, and the bucket was paused for the middle 70 s.

| inputs | 100,000 characters | 2,000 |
| --- | --- | --- |
| Jobs; lost, refused or unanswered; failed | 8,388; 0; 1, with `context_exceeded` | 12,550; 0; 0 |
| Reads of old jobs in the outage | 17, all 503 | 17, all 503 |
| In the bucket | 143 MB | 34 MB |
| A node's archive, and its whole folder, as shares of that | 0.22%, 0.44% | 1.10%, 2.12% |

So the aim of 1% holds for large jobs, and is missed for so few small ones. `stubs.py` has full segments of 1.6 KB jobs, each with a tag. Those leave 20 bytes a job among 8 tenants, and 41 among 5,000,
whose sums and tags take more. What is left is nearly all the directory's terms, which are kept twice so that a lost directory can be made again in an outage.

Uploading takes the leader 34 µs a small job, and replacing a segment takes each node 5. With a bucket 30 ms away and nothing cached, finding a job takes 128 ms, a tag's list 100, and the rarest tenant's list
over a million jobs 296. Erasing from one upload of 65,536 rows takes 0.15 to 0.27 s of CPU.

With large jobs at 40 a second, in three runs in turn, acknowledgements took 59 to 71 ms at p99 without a bucket, and 73 to 80 with one. The nodes' CPU was 27 to 32 ms a job against 31 to 34, with SeaweedFS on the same cores.

Readers of old jobs first swamped a node, since each had threads of its own, and the loop got only its even share of the interpreter. Sixteen callers read jobs from about 35 uploads for 12 s, beside one that submitted (one run each):

| | lists made | a submit's median, ms | jobs read | a submit's median, ms |
| --- | --- | --- | --- | --- |
| At first | 323 | 32 | 2,292 | 66 |
| One read works at a time, 96 indexes stay open, and a cached one takes no thread | 619 | 14 | 2,333 | 55 |
| And threads are used again, since the loop waits for each to start | 620 | 15 | 3,769 | 16 |

## What failed

- **A rare tenant's list asked one stub after another**, with eight requests each. On loopback nothing showed, but a hundred stubs at 30 ms would never have fitted into a request. Stubs are now asked in waves of up to 24, sized by what the earlier ones gave.
- **A bound for cancelling a tag, taken from its unfinished jobs only**, needs no bucket. But clients use that bound for erasing too, and 8 of 14 jobs stayed. In an outage the bound is now the tenant's newest job.
- **A tester found three losses** within ten minutes: L60, L61 and L62. All were about a bucket that is not as the log says, which the model leaves out.
- **Giving up one lost upload** was designed and dropped. Nodes' segments end at different places, so some would still serve jobs that others deny, or would have to drop good copies. [Writing the upload again](remaking-uploads.md) later solved both.
- **Lists skipped every stub without a deletion**, since "has rows" now meant rows on this disk. The random operations against `tests/support/archive_model.py` found it at once.
- **The environment overruled the file.** With an endpoint and keys given, obstore still sent its requests to `AWS_ENDPOINT_URL_S3`, with `AWS_SESSION_TOKEN`. We had assumed that arguments win, and found out with a mock on loopback.
- **A test expected 503 from a list in an outage**, and got the right answer from a cached index in half of its runs.
- SeaweedFS takes up to 20 s over its first conditional writes after a start.
