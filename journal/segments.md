# Sealed segments in place of the catalog

## The problem

Ended jobs were indexed by one SQLite catalog that was rewritten in place. That had three costs.

- A lost write left a valid, older page. Finding those took a hash of every page, so every start read the whole catalog: 2 s for a million jobs.
- Each job dirtied random pages of several trees, twice, through SQLite's log.
- One bad page condemned the whole archive, so there was code to set it aside, salvage it and put it back.

A sealed segment also is what a bucket can hold.

## The roofline

A job must be written once: its text, and about 100 bytes that describe it. A look-up of a new key must read one page for each sorted run. A start
need read nothing that grows with the jobs but one line for each segment.

## The design

`docs/storage.md` has the layout. These were the choices.

| question | chosen | the other way |
| --- | --- | --- |
| An open segment's index | SQLite in memory, and a journal | Rebuilt from the text, as first designed. A start would read up to 1 GiB of text, and a lone node that lost the file could not name its jobs, which is a promise. The journal costs a second sync for each batch. |
| A sealed index | The same database, in compressed pages under a read-only VFS, so one set of queries serves both | Columns in blocks by log order (reasoned only). Jobs that run for hours spread each block over all creation times, so a deep page of a list would read them all. |
| What is true | Each segment states its own range, and the manifest is a cache | A manifest of record needs its own repair. This way a missing file is a gap, which backfill already mends. |
| Rows erased from a sealed segment | Listed in the manifest until a sixteenth are, and then the index is written again | A file of them for each segment can lose a write, and a deleted job would be listed again. Here a start redoes the deletions of every segment that the manifest does not vouch for. |
| A new key | The loop reads the directory with `RWF_NOWAIT`, and only a page that is not cached goes to a thread | A second process, as first designed. It is not needed while a probe takes 20 µs and the thread takes keys in batches. |
| Sums | Columns of cells in each segment, rolled up in files named after their contents | Rows in SQLite, summed for each report: a day of 5,000 tenants is tens of millions of them. |
| Conversion | Beside the running new node, which reads the catalog for what is left | Beside the old node, which needs a step that an operator can forget. Or at the start, which takes minutes for 5 million jobs. |

## Measurements

All on three shared cores, but for the last table. `benchmarks/README.md` has the commands.

| 500,000 jobs of 1.6 KB, each with a tag, of 5,000 tenants (one run each) | 0.5.0 | segments | segments, 5 million |
| --- | --- | --- | --- |
| CPU to store one, µs | 209 | 38 | 33 |
| Bytes written for one | 30,711 | 2,189 | 2,318 |
| A cold start, s | 0.82 | 0.80 | 0.71 |
| A kept key, cold; warm, ms | 0.31; 0.05 | 0.51; 0.10 | 0.68; 0.13 |
| A rare workflow's list, ms | 967 | 1.0 | 1.5 |
| A tag's list, ms | 0.28 | 0.53 | 0.62 |
| Sums by tenant, ms | 504 | 203 | 350 |

A kept key costs more than it did, since its segment's index must be opened and five pages unpacked. A start is nearly all the replay of the open segment's 60,000 rows.

| medians of three runs in turn, ms | 10 million keys | 100 million |
| --- | --- | --- |
| A cold start | 176, 152, 201 | 218, 263, 245 |
| A new key, cold | 0.094, 0.084, 0.133 | 0.139, 0.144, 0.146 |
| A new key, warm | 0.013, 0.013, 0.014 | 0.020, 0.014, 0.021 |
| A kept key, cold | 0.94, 0.84, 1.05 | 1.43, 1.55, 1.62 |
| A kept key, warm | 0.35, 0.60, 0.52 | 0.63, 0.51, 0.64 |

An earlier single run, on busier cores, gave 0.92 against 1.90 for a cold kept key, and 0.007 against 0.029 for a warm new one, whose cost follows the number of runs. Runs were then merged at a ratio of 4,
as the larger archive's still were in this table, and are now merged at 8. The p99 of a cold new key is 0.2 to 0.8 ms against 0.5 to 3.5.

An upgrade of a lone node with 5 million jobs paused work for 8.6 s. The conversion took 436 s beside 20 jobs a second, of which none was refused or lost, with acknowledgements of 50 ms at the
median and 168 at p99. In 150 power cuts of a real ext4, with 682 writes refused for room, no confirmed row was lost.

### Bytes written for a small job

The target was half of 0.5.0's. Segments alone do not come near it, because the archive was only a fifth of the total. With three nodes at 500 jobs a second, on a 32-core machine:

| a node's bytes for each job | in all, three runs | the archive | the log |
| --- | --- | --- | --- |
| 0.5.0 | 17,888, 19,288, 17,418 | 3,700 | 14,500 |
| With segments | 18,049, 18,045, 16,277 | 2,800 | 14,700 |
| And the log's later changes: longer cycles, fewer zeros and checkpoints, no repacked copy | 7,256, 7,301, 7,478 (0.5.0 in turn: 18,355, 19,588, 18,801) | 2,700 | 4,600 |

The last row is 39% of 0.5.0's, as the kernel counts a process's writes. That count leaves out the file system's journal, and so flatters a log that writes no zeros ahead. On ext4 with a journal, a 9 KB record cost the
device 53,690 bytes without the zeros and 25,804 with them, and a 36 KB one 61,489 and 72,859. So the device gains less, by an amount that was not measured on a cluster. What would help is to reuse the log's files. That needs a mark in each sector to tell a torn write from damage, and a bound on how long
deleted text stays in a spare file.

In larger clusters 0.5.0 had longer cycles, and wasted less. There, by thread, a job of `benchmarks/partition_cost/run.py` at 500 a second costs 4.3 KB in the log and 3.3 in the archive, which is the floor while a job is written once to each.
Checkpoints added 1.0, much of it ended jobs that the archive took a moment later. So a checkpoint now waits for the next store. All on three cores, in turn with 0.5.0:

| KB a job | checkpoints | in all | 0.5.0 | ratio of medians |
| --- | --- | --- | --- | --- |
| 7 nodes, before | 1.0 | 9.2, 8.1, 8.5 | 17.2, 16.6 | 0.50 |
| 7 nodes, waiting for up to half as much log again (chosen) | 0.5 | 8.2, 8.3, 8.1 | 16.8, 16.8, 18.0 | 0.49 |
| 7 nodes, counting those jobs as live ones | 0.3 | 7.8, 8.1, 7.8 | 16.6, 15.4, 16.2 | 0.48 |
| 12 nodes, the same, short of CPU | | 7.4, 7.8, 7.8 | 14.8, 13.9, 13.1 | 0.56 |

The third row gains more, but lets the log grow to sixteen times what ended in the last seconds, which for large and quick jobs is far more than before. Short of CPU, 0.5.0 lengthens its cycles, and half of its bytes is below the floor.

## What failed

- **Sums were made again from the rows.** A kill between a batch's text and its journal made the start index that batch from its text. During a conversion that replaced the catalog's sums, which also count deleted jobs, with the rows' own, and a report was off by 3 of 26. The test that cuts a conversion at every write found it. Each batch of text now ends with its sums.
- **A segment was given up by the clock**, 3 s after one failed repair, though the read error had passed. It now takes a second failure.
- **`serialize` held the GIL for 32 ms** at each sealing. The index is now a named `memdb` file, read a page at a time, and the longest wait seen is 16 ms.
- **Backfill during a conversion** stored jobs whose deletions were still in the catalog. The random operations found it.

The old archive and the new one were both run against one plain model, with the same seeded operations. That model is `tests/support/archive_model.py`, and 0.5.0's own code still writes the
catalog that `tests/storage/test_converting.py` converts under it.
