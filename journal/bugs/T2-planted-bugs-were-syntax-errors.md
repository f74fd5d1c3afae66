# T2: three planted bugs were syntax errors

**Found by** a reading of the project's own journal, docs, notes and tests (a model).

**How it showed.** `early-acknowledgement`, `stale-read` and `false-404` had drifted from the source, and
`run.sh` hid the errors.

**Cause.** `patch` applied them with fuzz, and nothing ran them.

**Fix.** All nine fit the source again, and are applied without fuzz. A run that completes no job counts as a
miss, and shows its output. `early-acknowledgement` now runs with stalled disks, which `needs_majority`
judges.

**Test.** `tests/chaos/test_planted_bugs.py`: a quick test that each fits, and a heavy one that each is
caught.

**Cost.** About three minutes of CI.
