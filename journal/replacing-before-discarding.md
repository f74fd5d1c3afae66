# Replacing before discarding

## The problem

In L63 to L69 the disks still had the jobs, and our own repair threw them away. Files went when the replica counted as whole.
That says only that no range is missing. It was stale for a moment after the archive shrank, it counted rows that are marked as lost,
and during a conversion it counted old files that were gone.

## The options

| question | option | verdict |
| --- | --- | --- |
| When may an archive shrink? | Tell the running replica of the gap first | Reads that are under way have already looked at the coverage, so each would need a second look. |
| | **Only at an opening** | Chosen. The partition was reopened anyway, so this removes code. |
| When may a copy go? | When its range has no row marked as lost | Cheap, but blind to a new copy that is damaged, and to a row that is missing, as in L67. |
| | Never send a stand-in for a read error | One bad sector on the last copy would keep new nodes from joining. |
| | **When its range has been read back and compared** | Chosen: `storage/archive/read_back.py`. The same pass mends the archive from the copy. |
| What of converted rows whose segment cannot be read? | Count them as a gap | A freed file looks like a lost one, so a single node would need `--vouch` for either, and answer 404 where it now names the job. |
| | **Convert them as lost, and let the stray mend them** | Chosen. Mending had to take a page of rows for two syncs, and not one row. |
| How is a moved row told from a deleted one? | A new kind of frame | 0.6.0 reads it as damage, and its own blanks stay ambiguous. |
| | Distrust blanks before any damage | Tried. It stopped whole clusters (C130), and refused backups (C131). |
| | **Mark a deletion inside its blank, and else ask the journal or index** | Chosen. 0.6.0 reads it as before, so it waits for no `finalize`. |

We had hoped for one function that removes all text. There are three, since what proves a copy differs: `Archive.discard` for strays,
`Conversion.free_files` for old files, and `Leftovers` for whole folders. All read back through `page_with_losses`.
The writer still removes what is deleted, expired or uploaded.

## What it costs

None of this was timed. Each removal reads the old copy and the new one once. A stray whose ends cannot be read, and which no manifest describes,
may be of any range, so the whole partition is read back, from the bucket too. A copy that must stay is compared again after ten times as long as
that took, or a minute. A conversion scans the catalog once more at its start. A node that is short of room keeps a folder that it has set aside
if the peers lack any of its text, and then cannot refill until that job is deleted.

## The sweep

`tests/disk/test_fault_sweep.py` runs whole nodes in one process on a virtual clock, with real files, consensus, archiver, monitor, conversion and backup.
A run with no fault lists each place in the code that touches a file: 180 to 241 of them, by the case. Each then begins a fault of a drawn length and reach.
Counting calls would not repeat, since file names and timers are random. Real processes would take a minute for each.

On f6b6b4c1, with one argument of the opening left out, seed 0 showed kept jobs denied (L63), only stand-ins left on all three nodes (L64),
a segment gone from all three (L65), a converted job lost (L66), and clusters that stayed down. On the fixed code it found nothing.
A tester then found six flaws in the fixes within minutes (L90, L92, and C130 to C133). The sweep has no change of nodes, no full disk and no fault that never ends, and its failed writes tore nothing. They now do.

## The leads

| lead | outcome |
| --- | --- |
| Files are forgotten if their removal fails | Fixed, with a test for an expired segment. |
| A page skips a row that is moved during the read | Fixed with L67: the blank counts as damage, and the read is repeated. |
| A start trusts cached text whose sync had failed | The tail is synced and dropped from the cache before it is read. We have no test that can fail a real write-back. |
| A torn erasure during a conversion | Fixed with L69, since any erasure completes the journal first. |
| `recover --from` meets a torn erasure, or jobs zeroed during a conversion | A damaged row whose deletion is known is left out. The second also left a gap for good beside a catalog that had been set aside for a passing error, which `tests/storage/test_archives_of_0_6.py` shows. |
| A start blames the catalog for any damage | Fixed: it checks the catalog by itself. |
| A full disk and a crash while a stub replaces a segment | Found by reading: the old index outlived its text, and made a stray of the stub. All its files now go together. Not tested. |
| A missing file is refilled row by row, and gets no batch ends | Read. It loses nothing: the index names the rows, and if that fails too the peers refill the segment. Left. |
| A start writes zeros into holes; old rows can starve look-ups; deleting frees no room while a conversion pauses; SIGTERM waits for a conversion from format 2 | Read. Each costs time or room, and no job. Left. |
| `is_early` does not travel with copied pages | Not reproduced. It can undercount labels of 0.3.0 in reports, and needs a new field. Left. |
| K8: a mount falls between a check and its call | Read, not reproduced. Only that one call can hit the new disk. Archive files have random names and small files are written as drafts, so it would have to be the creation or removal of a log segment of the same number. That is one node's damaged log. Closing it means opening every file relative to a descriptor, which SQLite does not do. |
| K8: an old-format backup has an uncommitted tail | No fix is possible, since those backups record no term for their rows. |
| K8: `backup` passes a node that is apart or recovering | Read. The copy is true to that disk and says how new it is. Refusing would stop the backup that one wants just before a recovery. Left. |

The tester of the fixes left these, all from reading. Only the second could lose a job, and only that was tried.

- An erasure that waits for its journal is reported nowhere, and on a disk with no room to seal it waits until there is some.
- Erasing in a stray can tear, which voids that batch for filling gaps. With a torn blank in a segment that had lost its index, `recover` kept all five other jobs (`tests/recover/test_made_folders.py`).
- A set-aside folder that must stay keeps its deleted text, as does a stray while the bucket cannot be read back.
- Rows that are mended into a stub can take it past the size of one page.

## The rules in 0.8.0

[The manual](../docs/storage.md#damage) gives the outline. These details matter only to someone who changes the code.

Every record and page has a checksum, which is checked when it is read. No page is rewritten in place, so a write that the disk lost shows as damage too.
A running node rereads its indexes and directory at up to 2 MiB a second. Idle jobs are read only by `keelhaul backup`, and by a change of nodes, which checks one remaining copy before others go.

A job that no node can read is treated as on a single node, and does not keep new nodes from joining. Those ask for it
again every few seconds. But no node is removed until it reads or is deleted, since that node's disk may yet give it.

A read error may pass, and may strike every node at once, so nothing is discarded before it is replaced. A damaged segment
stays where it is, and whatever can be read there later is copied back. It goes only when each of its jobs is deleted, has expired, or has been read back
from the new copy. A job that is marked as unreadable is no copy. Until then, deleted jobs are erased from the parts of it that can be read.
A node stops serving a partition before it gives up a segment, and asks its peers for those jobs until it has them again.

A log that cannot be read is renamed to `log.unread`, and is put back if it reads again before the node has recovered. A node removes the folders that it has set aside once it is whole,
unless they may have the text of a job that it cannot read.
One that is alone or was vouched for, or cannot rule out that they are from another cluster or from before a recovery, keeps them for `retention_s`, or until a job from before the damage is deleted, so copy them
away if you want them. They go sooner if a refill needs their room, and the peers have given the text of every job in their range.

A manifest that gave a read error is kept, and says what had expired once it reads again.
