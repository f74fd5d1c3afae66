# C60: a keyless job is refused just after a vouch (open)

**Found by** the project's own test, in a full run.

**How it showed.** Two nodes were vouched for without their ended jobs. Both were ready, but in about 1 run of
25 the first job got 503 `unavailable`.

**Cause.** Not found. In both logs that were read, the leader still thought that a peer had those jobs, and
the other node knew that none had.

**Fix.** None yet. Looking again, if the leader learns during its search that no peer has them, still failed
in 1 of 36 runs, and was undone. The gap's end may also change between the two tries in `runtime/service.py`.

**Test.** `test_a_keyless_job_is_accepted_as_soon_as_the_vouched_nodes_are_ready` in
`tests/consensus/test_restored_clusters.py`, which is expected to fail now and then. The other tests of
missing jobs first wait up to the promised 10 s for one job to be accepted.

**Cost.** None.
