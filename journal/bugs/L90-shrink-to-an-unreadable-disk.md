# L90: a change of nodes left only a disk that could not read

**Found by** the tester of the fixes to storage after 0.6.0 (a model). Never released.

**How it showed.** `reconfigure` said `Done`, and 20 of 20 jobs then answered 503.

**Cause.** The first fix of C119 served a peer's copy without reading back the repair. The audit reads through the same call.

**Fix.** A repair is read back. If that fails, only a client's read may have the peer's copy.

**Test.** `test_a_peers_copy_serves_a_client_but_passes_no_audit` in `tests/disk/test_disk_keeping.py`.
