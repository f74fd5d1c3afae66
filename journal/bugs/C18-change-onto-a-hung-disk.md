# C18: `reconfigure` went into a membership that needed a hung disk

**Found by** the tester who checked a record of requests (a model).

**How it showed.** Nothing could be committed any more, and the command never ended.

**Cause.** A node counted if it was in reach.

**Fix.** A change that needs a stuck disk is refused. Each stage also waits until a majority of the new voters have
saved it, and the first is called off after 20 s of that.

**Test.** The last in `tests/contract/consensus/test_slow_machines.py`, and two in
`tests/consensus/test_changing_membership.py`.

**Cost.** None measured.

**Options.** The flag of a lagging disk alone stays up for 6 s after any hiccup, and comes a second late.
