# C6: a planned restart beside one full disk took the cluster down

**Found by** the first independent review of consensus (a model).

**How it showed.** The restarted node of three recovered for ever.

**Cause.** A witness counted only once it had saved the new start, which a full disk never does.

**Fix.** Every witness must still attest, but from memory. The reporters and the node must still be a quorum.

**Test.** `test_a_planned_restart_needs_no_write_of_a_witness` in `tests/contract/consensus/test_real_restarts.py`;
`spec/restarts.pml` and `spec/replication.pml`.

**Cost.** None.

**Options.** Letting any one witness do loses an entry in the model.
