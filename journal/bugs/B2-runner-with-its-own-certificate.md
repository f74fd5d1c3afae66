# B2: a runner could not start with its own certificate

**Found by** the first independent review of the system's edges (a model).

**How it showed.** It exited 1, saying that the other nodes would refuse it.

**Cause.** The rehearsal of the handshake wanted the certificate to name some node's host. Nobody dials a
runner.

**Fix.** A runner's rehearsal checks no host name, at a start or a reload. Nor does that of a node which its
file leaves out, and which only asks whether it was removed.

**Test.** `test_a_runner_starts_and_reloads_with_a_certificate_for_its_own_host` in
`tests/contract/runtime/test_runner_beside_nodes.py`.

**Cost.** None. `keelhaul check` still judges a certificate as a node's.
