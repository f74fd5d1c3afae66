# L64: nodes replaced their sound files with each other's stand-ins

**Found by** the independent tester of stored state (a model).

**How it showed.** After 40 s of read errors on three nodes, no file had the 20 jobs.

**Cause.** A peer that cannot read a row sends it marked as lost. That closed the gap, and a node with no gap removed its strays.

**Fix.** A stray goes only after its range has been read back, and mends each lost row first. Folders that were set aside had the same flaw. See [the design](../replacing-before-discarding.md).

**Test.** `tests/contract/disk/test_stand_ins_replace_text.py`, `tests/disk/test_replacing_before_discarding.py`.
