# L5: a lost archive took its node's log with it, and the first fix deadlocked

**Found by** the first independent review of durability (a model). The deadlock was found by the simulator, on the
design's trial.

**How it showed.** A passing read error on every node made each empty its log. With the trial's rule, which kept a
trusted log, schedule 1514 on three nodes never recovered.

**Cause.** A log that counted on lost rows was dropped at replay. In the deadlock, node 1 lacked row 9 and was
untrusted. The other two had entry 9 in their logs, but had saved only 8 as committed, so they never archived it. Only
a leader could tell them, an election needed node 1's report, and node 1 waited for the row.

**Fix.** No log is dropped for a lost archive, which is a gap like any other. A node with no leader commits as far as
a peer's heartbeat says, if its own log holds that very entry.

**Test.** `test_a_log_outlives_the_archive_that_it_counts_on`, and
`test_a_lost_archive_is_refilled_by_peers_that_had_not_yet_seen_its_rows_committed` in `tests/consensus/`. The second
scripts the deadlock, since seeds change with the code.

**Cost.** None measured. The log's records lost a field.

**Options.** The design dropped an untrusted log to avoid the deadlock. That misses an old disk, which looks trusted
to itself, and discards what a later vouch may need.
