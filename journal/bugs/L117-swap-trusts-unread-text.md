# L117: a swap trusted text that nobody had read

**Found by** a developer (a model), with `spec/audit.pml`.

**How it showed.** Only in that model. An old node has damaged text, and so no stub to check. The new node copies a stub from another, and the upload is damaged too. The node with the last good text is then removed.

**Cause.** A swap reads no old node's text, since the new node's is fresh. But the fix of [L104](L104-swap-of-nodes-counts-a-stub.md) let an old node's audit stand in for the new node's.

**Fix.** A swap waits for the audits of both.

**Tests.** `test_a_swap_waits_for_the_audits_of_an_old_node_and_a_new_one` in `tests/consensus/test_changing_membership.py`, and "only an old node audits a swap" in `spec/cases.py`.
