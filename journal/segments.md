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
| A new key | The loop reads the directory with `RWF_NOWAIT`, and only a page that is not cached goes to a thread | A second process, as first designed. It is not needed while a probe takes 7 µs and the thread takes keys in batches. |
| Sums | Columns of cells in each segment, rolled up in files named after their contents | Rows in SQLite, summed for each report: a day of 5,000 tenants is tens of millions of them. |
| Conversion | Beside the running new node, which reads the catalog for what is left | Beside the old node, which needs a step that an operator can forget. Or at the start, which takes minutes for 5 million jobs. |

## What failed

- **Sums were made again from the rows.** A kill between a batch's text and its journal made the start index that batch from its text. During a conversion that replaced the catalog's sums, which also count deleted jobs, with the rows' own, and a report was off by 3 of 26. The test that cuts a conversion at every write found it. Each batch of text now ends with its sums.
- **A segment was given up by the clock**, 3 s after one failed repair, though the read error had passed. It now takes a second failure.
- **Backfill during a conversion** stored jobs whose deletions were still in the catalog. The random operations found it.

The old archive and the new one were both run against one plain model, with the same seeded operations. That model is `tests/support/archive_model.py`, and 0.5.0's own code still writes the
catalog that `tests/storage/test_converting.py` converts under it.
