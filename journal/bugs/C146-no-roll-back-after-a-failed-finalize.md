# C146: the leader of a `finalize` that never committed cannot roll back (partly open)

**Found by** the independent tester of backups, recoveries and upgrades (a model).

**How it showed.** Started on 0.6.0, it refused every peer and stayed unready.

**Cause.** 0.6.0 counts the uncommitted entry in its log, and so opens no link over which that could be replaced.

**Fix.** `finalize` first commits an announcement: a membership that changes only its version, which 0.6.0 reads. Only then is the order written. Whoever leads next writes it too, so a leader that dies with the order on its disk comes back to a finalized cluster. A node forgets an announcement when it restarts or meets an old machine, or one from before a roll-back would finalize the next upgrade unasked. `spec/versions.pml` already lets any node write the order on what another has seen.

We rejected hiding the protocol in a field that 0.6.0 ignores. That release would then open a log with committed records that it misreads.

**Still open.** If the other nodes all restart too, between the announcement's commit and the order's, nobody carries it on. The leader then has to be ready on the new release once before it can roll back. A later tester (a model) showed the same with two nodes of which only the leader dies, since the survivor is no majority.

**Tests.** `tests/membership/test_roll_back_before_finalize.py`. The expected failure had a race of its own: in one run the other two finalized before they were killed. They are now cut off from each other ([T19](T19-review-of-changed-tests-and-promises.md) mended the cut, and [T26](T26-races-in-tests.md) the lag).
