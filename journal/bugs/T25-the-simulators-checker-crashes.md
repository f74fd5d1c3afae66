# T25: the simulator's checker crashes on four schedules (open)

**Found by** a developer (a model), with `make simulate`.

**How it shows.** `python -m simulation replay 3 173 --workload jobs` raises `KeyError`. So do 274 and 421, and 114 with `--workload sessions`. They do on `1ff7e276` too.

**Cause.** In the one that we read, `real_time` in `tests/simulation/checks.py` has no clock offset for the term of a committed entry. We did not find why, and have not ruled out a fault in the system. No fix was tried.

**Test.** None yet, beyond those replays.
