# L5: a passing read error made every node drop its archive and log

**Found by** the first independent review of durability (a model).

**How it showed.** With EIO on all three catalogs for a moment, the cluster waited for `--vouch`, and then had no job.

**Cause.** SQLite reports EIO as corruption. The flag never cleared, each node decided alone, and a log whose archive
was gone was dropped before any peer had supplied anything. Only the two newest damaged copies were kept.

**Fix.** Nothing is discarded before it is replaced.

- A start tries three times. A running node repeats the failed call, and believes only a failure that lasts 2 s.
- A lost archive is a gap, and the log stays.
- An archive that was set aside is opened read-only and fills that gap, around any damage in it (`disk/salvage.py`). It
  is not used if it has lost a write, or holds rows that a restore gave up.
- Copies that were set aside go only once the node is whole, and `repartition` refuses a folder that still needs them.

**Test.** The first four tests in `tests/contract/disk/test_read_errors.py`, and `tests/disk/test_salvage.py`.

**Cost.** A damaged catalog is replaced 2 s later than before, and a start beside one takes 1 s more. The old archive
takes room until the new one is whole.

**Options.** Reading again was enough for the first test, but not for an error that outlasts the retries, so both are
done. Opening the old archive as an `Archive` fails on most damage, since that reads the newest rows, and would write to
it; hence `Remains`.
