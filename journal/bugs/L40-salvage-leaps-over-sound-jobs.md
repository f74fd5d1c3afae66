# L40: after a missing file, sound jobs of the next were given up

**Found by** the independent tester of the operator's tools and stored state (a model).

**How it showed.** 21 of 417 gave 404 after `--vouch`.

**Cause.** The steps through damage grow, and nothing went back for what the last one had passed.

**Fix.** After a leap that lands on a sound row, the search starts again from the last failure.

**Test.** `test_a_missing_file_costs_no_row_of_another` in `tests/disk/test_salvage.py`, which failed before.

**Cost.** A few more reads for each damaged part.
