# How a node keeps its log and its ended jobs

## The problem

All 12 nodes store every job, so each microsecond and byte counts 12 times, and on one machine they
share one disk of about 200 MB/s. A node appends about 10 KB to its log up to 200 times a second. It
archives 500 jobs of 4 KB a second, 43 million a day, and finds them by a random 16-byte key for every
keyed submission. All this runs on threads beside the event loop, so it must not hold the GIL while
it waits for the disk. And a flipped bit must never give a wrong job, a false 404, or a page for a
peer with a row left out.

Everything was measured on a shared 32-core VM with other work running. CPU differences under about
15% mean nothing, and neither do the p99 figures of appends.

## The archive

`benchmarks/storage/archive_options.py`: durable batches of 504 rows of 4,000 bytes, with the indexes
for lookup and for listings. "Written" is the bytes passed to write calls. "Stall" is the longest wait
of another thread during one batch, as a median of 21. Three alternating runs, from 150,000 rows:

| design | CPU a row, µs | written, KB | stall, ms | checksums |
| --- | --- | --- | --- | --- |
| whole rows in SQLite | 88, 87, 89 | 26.7 | 2.9, 3.6, 3.7 | none |
| the same through apsw with `cksumvfs` | 90, 86, 86 | 26.7 | 3.9, 3.0, 3.0 | main file |
| LMDB | 55, 57, 56 | 15.6 | 1.5, 0.9, 1.3 | none |
| RocksDB through rocksdict, with blob files | 46, 47, 48 | 10.1 | 19.2, 13.8, 14.4 | all |
| row files and an SQLite catalog | 51, 53, 51 | 15.0 | 1.9, 2.1, 2.7 | all |
| **the same, with new keys buffered** | 35, 35, 34 | 6.8 | 3.4, 3.7, 3.9 | all |

One run each from 5 million rows, which were small ones, with everything in the page cache. The first
five ran while the machine was overloaded, so their CPU compares only with each other:

| design | CPU a row, µs | written, KB | MiB | find p50/p99, µs | unknown key | opens after a kill, s |
| --- | --- | --- | --- | --- | --- | --- |
| whole rows in SQLite | 108 | 29.7 | 58 | 22/182 | 12/89 | 0.01 |
| with `cksumvfs` | 108 | 29.7 | 60 | 20/91 | 11/22 | 0.07 |
| LMDB | 77 | 18.9 | 63 | 9/23 | 4/7 | 0.00 |
| RocksDB | 88 | 16.3 | 138 | 35/720 | 4/24 | 0.12 |
| **chosen** | 57 | 9.2 | 44 | 45/180 | 14/70 | 0.29 |
| **chosen**, on a quieter machine | 39 | 9.2 | 44 | 43/121 | 14/19 | 0.28 |
| unbuffered, on a quieter machine | 60 | 17.0 | 36 | 42/252 | 14/23 | 0.28 |

- **RocksDB** was the favourite: checksums throughout, and no random writes. But rocksdict 0.3.29
  holds the GIL for a whole write, fsync included. One write of 276 ms stopped another thread for
  276 ms. A slow disk would stop heartbeats and cause elections.
- **LMDB** reads fastest, but a flipped bit in a branch page can hide a key, and no checksum of ours
  on the values would show it.
- **Whole rows in SQLite** would write 160 MB/s for 12 nodes. Each row is written twice, and each
  dirties a random page of the key index, which is also written twice.
- **Chosen:** rows are written once, to append-only files, in a few calls a batch. SQLite keeps the
  transactions and the indexes. New keys wait in memory in 256 buckets that are written in turn, so
  one page write carries many keys. That gain shrinks as the index grows, and by calculation is
  mostly gone at 43 million rows, where the cost should be the unbuffered one. That size was not run.

The price is code: erasing and freeing space are ours, and a hit costs twice what it does in plain
SQLite. With expiry running too, a row cost 51 µs and 9.0 KB in one run on the busy machine.

### What was wrong at first

- *`cksumvfs` covers SQLite.* It does not cover the `-wal` file. A byte changed there was read back
  without an error, then copied into the main file under a fresh, valid checksum. Recovery does check
  that file, but drops the commits from a bad frame on without a word. So each commit is now copied at
  once, and `progress` records what recovery must find. The byte that turns checking on is not
  protected either, so it is checked at every open.
- *Listing indexes on the creation time only grow at the end.* Jobs end in another order than they
  began, so each commit rewrote the last half minute of both. Indexing 8-second periods, and sorting
  within one when listing, took 11.1 KB a row to 9.0, with expiry running. A listing of 100 went from
  1-3 ms to 1-7 ms.
- *On any damage, drop the archive and copy it again.* With a few different rows flipped on each of
  three real nodes, one dropped its archive and never refilled, because every peer's page met a bad
  row. Those jobs stayed unreadable although each had had two good copies. Now one row is fetched and
  rewritten in place, and the same test gives no failed read.
- *`write_bytes` in `/proc` is what reaches the disk.* It said 137 KB a row for LMDB, whose write
  calls came to 15.6, probably because it counts whole multi-page folios.
- SQLite reports a read that fails with EIO as corruption, and does not keep the errno. So an
  unreadable catalog is treated as a damaged one.

## Five million jobs in real nodes

`benchmarks/storage/many_retained.py`: 3 nodes of 2 workers on 2 cores. The API would have taken over an
hour, so copies of one real 0.8 KB job were stored under new ids through the archive's own code while the
nodes were stopped. Memory is the largest node's, after a start and 30 s at 40 jobs a second.

| code | MiB at 100,000 | at 5 million | ready after a kill, s | old read p50, worst, ms |
| --- | --- | --- | --- | --- |
| `fcb9424` | 185 | 220 | 4.0, 3.4, 3.9 | 3.1, 6.3 |
| reloading only unwritten keys | 179 | 183 | 3.4, 3.3, 4.1 | 3.1, 7.8 |
| and with the key filter, `37e7e43` | 187 | 212 | 2.3, 3.0, 4.1 | 2.0, 20.3 |

A start used to sort and keep the newest 131,072 keys, half of which were already in the index. The filter
itself is 12 MiB of the last row's growth. A node that copied all 5 million in one
life had 246 MiB, and one that copied 500,000 had 248, so that is the pages' buffers and not the count. One
archive filled in one process stayed at 64 to 71 MiB from 250,000 rows to 2.5 million.

We traced the rest later, on 3 cores, with jobs of 0.7 KB. Other parts of the node changed between the rows
too, so compare the growth and not the level. Release 0.2.0 ran on the folders that the newer code had filled.

| code | MiB at 100,000 | at 5 million | growth | ready after a kill, s | old read p50, worst, ms |
| --- | --- | --- | --- | --- | --- |
| 0.2.0 | 195 | 219 | 24 | 2.6 | 1.5 to 1.7, 3.9 |
| packed keys, smaller SQLite caches, less headroom in the filter (`0fd750c`) | 165, 166 | 184, 184 | 19 | 1.9 to 3.0 | 1.1 to 2.5, 11.2 |
| **and the filter filled a bucket at a time** (`d495946`) | 149, 150, 150 | 162, 163, 162 | 13 | 1.9 to 2.4 | 1.2 to 2.3, 5.1 |

The caches were the first suspect, and a small part. The writer's went from 8 MiB to 2 at no cost in CPU: 12.4 to
14.2 µs a row against 12.6 to 14.8, in three alternating runs. More came from one `join` of all the waiting keys
into a new filter, which took up to 5 MiB a worker for a moment, and the allocator kept it. Of the 13 MiB that
are left, 10 are the filters. Two ways to remove that from the figure were not built. A filter of fixed size
only makes the small cluster as large as the big one. A filter in a file moves the same bytes to the page
cache, and needs checksums, since a flipped bit there would hide a job.

## What archiving takes from the logs

`benchmarks/storage/archives_beside_logs.py`: 12 workers on one disk each append 10 KB every 10 ms and archive
500 jobs of 4 KB a second. In 0.2.0 workers that had started together stored together, 8 MB each in one write,
and every log waited behind them, so a majority was late at once. Three alternating runs of 20 s, in ms from
when an append was due:

| | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| no archiving | 1.7, 1.8, 1.7 | 3.5, 3.7, 2.8 | 8.6, 8.2, 3.9 |
| 0.2.0 | 1.8, 1.7, 1.7 | 10.7, 8.4, 11.9 | 31.6, 30.7, 34.4 |
| **uneven rounds, and rows in slices that leave the page cache** | 1.7, 1.6, 1.6 | 3.2, 2.9, 2.9 | 5.7, 5.3, 4.7 |

These runs do not say how much each of the three changes gives. Slices were 256 KiB at first, however many that
made. But each is a sync, so a disk that syncs slowly could never have caught up, and there are now at most 16.
The price is that reading an archived job always goes to the disk the first time: 111 µs, from 43.

## What archiving takes from the loop

We suspected long holds of the GIL. `benchmarks/storage/archive_beside_a_loop.py` runs the real archiver
beside a spinning loop, at 250 jobs a second, which is one of two workers at today's load. Three alternating runs:

| a commit every | CPU a job, µs | share of a core | longest wait of the loop, ms |
| --- | --- | --- | --- |
| 1 s | 65, 59, 55 | 1.4 to 1.6% | 1.8, 2.7, 4.3 |
| **4 s** | 38, 40, 39 | 0.9 to 1.0% | 1.7, 2.1, 1.8 |

So the guess was wrong: the holds were short already, and the difference in them is within this machine's
noise. The cost was the commit, about 9 ms whatever it holds, against about 23 µs a row. Rows stay in memory
for 8 s anyway, so they now wait 4 s, unless one is a deletion or they come to 8 MiB. Over 12 nodes that is
0.09 ms a step, from 0.14. A worker's work on its own loop to make each row is not in these figures.

Slices also cut the encoding of a batch into parts. Three alternating runs on a busier machine gave longest waits
of 8.2, 7.2 and 13.5 ms for 0.2.0, and 1.2, 4.1 and 3.2 ms after. CPU was 32, 30 and 32 µs a job against 27, 21
and 51, which shows nothing.

### The switch interval

uvloop drops and retakes the GIL between callbacks, and each time a waiting thread starts its interval again.
Beside a loop that did nothing but spin in callbacks of 0.3 ms, an append took about 2 s at our interval of 1 ms,
and 0.7 ms at 0.1 ms. With callbacks of 2 ms it took 3.3 ms against 1.1. That looked like 2 ms off every commit,
but it was not. Four alternating runs of `keelhaul bench cluster today --warmup 35 --measure 15 --drain 1`:

| interval | acknowledgement p50, ms | p99, ms | CPU a step, ms |
| --- | --- | --- | --- |
| **1 ms** | 21.9, 21.2, 21.1, 21.6 | 60, 39, 38, 43 | 2.88, 2.78, 2.84, 2.89 |
| 0.1 ms | 20.7, 21.0, 24.2, 21.6 | 47, 39, 59, 50 | 2.76, 2.90, 3.30, 2.97 |

A worker at that load is idle most of the time, so the thread seldom has to ask. A saturated one was not measured.

## New keys

What did lengthen acknowledgements was the look-up of each new key on a thread: 2 ms at the median and
16 to 26 at p99 at today's load, and two thirds of a busy reply on a saturated worker.

| option | finding |
| --- | --- |
| Fewer turns of the loop: 2 rather than 5 or more | Kept as the fallback, but p99 was still 26 ms. The thread needs the GIL several times. |
| Query SQLite on the loop | Not tried: a cold page or a stalled disk would stop heartbeats. |
| A filter of fixed size | Not tried: 32 MiB a worker even in an empty cluster. |
| **A Bloom filter sized from the catalog** | 2 µs, and 0.05 to 0.7% of new keys go on to the thread. |

Those shares were with room for half as many keys again. It now has room for a quarter, so it is more often near
the higher one. It takes about 2.2 bytes a job, so memory is not quite flat, and stops at 32 MiB a worker, or 15
million jobs. Past that more keys fall through: by calculation about 1% at 21 million and 7% at 43.
Keys that fall through together are looked up in one query. The filter is never saved.
The archive's thread fills it in slices after a start and whenever it is full, which also drops expired
keys: 0.6 s of CPU over 10 s for 2.5 million.

## The log

`benchmarks/storage/append_options.py`: 12 processes, each appending 10 KB every 5 ms to one ext4 disk
with no journal, in three alternating runs.

| way | CPU an append, µs | median, ms |
| --- | --- | --- |
| write, then `fdatasync` | 272, 279, 180 | 1.60, 1.58, 1.30 |
| `O_DSYNC` | 233, 260, 239 | 1.42, 1.51, 1.48 |
| and `fallocate` | 221, 284, 244 | 1.48, 1.53, 1.58 |
| `O_DSYNC` over zeros written ahead | 173, 196, 166 | 1.03, 1.09, 1.02 |
| `O_DSYNC` and `O_DIRECT` | 237, 211, 223 | 1.37, 1.33, 1.23 |
| both, over zeros | 178, 144, 68 | 1.05, 1.03, 0.82 |
| **the log**: that, with framing and a checksum | 199, 171, 161 | 1.03, 0.98, 1.03 |

`fallocate` buys nothing, since the first write to each block still changes metadata. Real zeros take
about 30% off, at the cost of writing every block twice, so they are written only ahead of records up to
32 KiB, in the same call as the record. Reusing old segments would avoid that cost but keep deleted
text, and would lose the test below. On a journaled ext4 loop mount, a first trial showed direct writes
over zeros at half the CPU and a third of the latency of plain `O_DSYNC`; a later run on a busy machine
showed no difference. `O_DIRECT` stays because it also leaves no page of a failed write in the cache.

Most of the cost is per call, so the pace of group commit matters more than any of this. XXH3 takes
0.3 µs for 10 KB against 3.3 µs for zlib's CRC-32.

The usual rule, that a bad last record is a torn write, would silently drop a confirmed record with a
flipped bit. Here a torn write must show a sector of zeros or lack its closing mark; anything else is
damage. A manifest, rather than headers in the segments, is what notices a missing first or last file.

## Testing

Besides the seeded tests, `benchmarks/storage/real_disk_faults.py` fills a real ext4 file system and
shuts it down without a flush in mid-write. In 100 cuts, with 501 writes refused for room, none of 2,447
confirmed records and 46,880 rows was lost or reported damaged at the next start. The order of writes,
syncs and renames was read from `strace`.

Reading the code afresh found what those runs had not. Each is now a test.

| fault in 0.2.0 | now |
| --- | --- |
| A drop of old segments that ran after the next roll removed the only whole checkpoint. | Each drop names the segment to keep. |
| A segment whose removal failed stayed until a restart. | The next drop removes it. |
| Zeros across a sector boundary made damage pass for a torn write. | Only a whole sector of zeros counts. |
| A backup looked whole though it lacked a worker, a log or an archive, or the archive was replaced during it. | It is refused. |
| A backfilling worker could not stop if a page came just then: Python 3.11's `wait_for` swallows that cancellation. | It uses `asyncio.timeout`. |

## Figures published with 0.3.0

On a shared 32-core AMD EPYC virtual machine with ext4, and not measured again with disk format 2.

| | | command |
| --- | --- | --- |
| A durable 10 KB append, with 12 logs on one disk | median 1.0 ms, 160 to 200 µs of CPU | `append_options.py FOLDER 12` |
| The same every 10 ms, while each of 12 workers archives 500 jobs a second | p99 2.9 to 3.2 ms | `archives_beside_logs.py FOLDER 12 500 20` |
| Refilling a node with 5 million jobs of 0.7 KB | ready in 2.4 s, whole in 50 s (one run) | `many_retained.py FOLDER fill 5000000`, then `refill` |
| 100 power cuts and 33 full disks | nothing confirmed was lost or damaged | `real_disk_faults.py FOLDER 100`, as root |
