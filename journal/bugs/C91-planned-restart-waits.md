# C91: a planned restart in a bare majority can wait for an operator

**Open. Found by** `make simulate` at `9e322dff`, in one schedule of 7,650: `PYTHONPATH=tests python -m simulation replay 3 2804`.

**How it showed.** After failing disks and very narrow links, node 2 lost power. Node 0 then made a planned stop, which ended within 0.8 s.
It started again, and 15 s later was still asking for `--vouch`. Both live nodes had the same log and commit.

**Cause.** Not found. One guess is that the stop ended before node 1 had become its witness.

**Test.** `test_a_planned_restart_needs_no_operator_just_after_narrow_links` runs that schedule, and is expected to fail.
A change of timing gives the seed another schedule, so a pass would not show a fix.
