# L4: one node's stale `retention_s` erased jobs everywhere

**Found by** the first independent review of the operator's tools (a model).

**How it showed.** A node restarted with an old, short value erased jobs on all three within 3 s of taking the lead.

**Cause.** Each leader expired jobs by its own file.

**Fix.** Heartbeats carry the value. The leader uses the least that a quorum is at or below, and a silent node counts
as infinite.

**Test.** `test_no_nodes_file_shortens_the_retention_but_apply_does` (the retention has since become a [committed setting](../committed-settings.md)) in
`tests/contract/consensus/test_real_restarts.py`.

**Cost.** A lower value applies only once a majority has it.

**Options.** The longest of all values would let one dead or stale node keep a full disk from being freed.
