# B5: a node that missed a new secret or certificate raised no warning

**Found by** a reading of the project's own journal, docs and notes (a model).

**How it showed.** All was well until its next restart, after which its peers refused it.

**Cause.** Open connections outlive the credentials that they were opened with.

**Fix.** Each machine repeats the handshake with its connected nodes every 4 s, and raises an alert after two
refusals in a row. That also finds a certificate which has expired.

Since S15, a missed secret also ends the links, and the node is shown as down with that cause.

**Test.** `test_a_node_that_missed_a_change_of_credentials_is_named` in `tests/peers/test_peer_ports.py`.

**Cost.** One short connection for each pair of machines every 4 s.

**Options.** Comparing digests of the settings would warn in the middle of a proper rotation, and says nothing
of certificates that differ by design.
