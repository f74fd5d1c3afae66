# Layout, words and the manual

## The problem

`routing/` was grouped by technique (`estimates`, `learning`, `mechanics`, `planning`), so one subject, such as a server's
health, was spread over several folders. Many names were private words: a reader could not search for "tier", "knack" or "ballot", and
"slot" meant both room on a server and a part of a job's id. The benchmarks were 7,400 of the wheel's 43,800 lines.

## Grouping the router

| option | verdict |
| --- | --- |
| Each concept holds its own state too: the breaker in `server_health`, the score scale in `quality_signals` | Imports then form circles, since a server has a breaker, and blame reads servers. Not built. |
| The same, with each concept keeping its state in dictionaries by server or model | No circle, but a look-up for each use on the hottest path, and no longer a pure rename. Not built. |
| **The state is in `pool`, and each concept has the logic that acts on it** | One way, and a test holds it so. The price is that `breaker.py` is not beside `blame.py`. |

## The rename

It was done by a script on Python's tokens, so strings, SQL and names on disk were left alone. Strict types and the tests were
not the whole check: the old and new code were also run on the same seeds, in two worlds, and had to give the same figures.

That mattered. Renaming `_own_luck` to `_own_noise` merged it with an attribute of that name in the simulated truth. It
type-checked, and it tied every simulated score to its output's luck, so a score of AUC 0.7 measured 0.58. Seven tests failed, and the
released router's misses on a short run went from 17.3 to 21.6%. A search for any scope that held both an old and a new name found no second case.

These keep their old names, since disks or users' dashboards hold them: the catalog's `slot` columns, the identity's `charter`
and `workers`, the metric `keelhaul_shards_owned`, and the reason `trial` in a step's record.

## The benchmarks

An extra would have left their code in the wheel. They are instead a second package in the workspace, which adds its two
commands through an entry point, so a clone behaves as before.

## What stayed

- **The archive's buffer of index entries** was to be deleted, as its gain is calculated to vanish at 43 million rows. At the sizes
  that were run it pays: [35 against 56 µs a row at 1.5 million](record-size.md), and [39 against 60 at 5 million](storage.md), on every node, with
  half the bytes written. CPU is what limits a cluster, so it stays, as `index_buffer.py`.
- **Reading disk format 1** stays, in files named for it. Old formats of the router's learning are not read.

## The manual

It had 18,400 words. About 1,200 were for someone who works on the benchmarks, and moved to `benchmarks/README.md`. The router's formulas
moved to [the journal](routing-formulas.md). The rest of the cut was text that repeated an error's message, `--help` or the schema.
