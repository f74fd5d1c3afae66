# B5: `load` failed against a shared self-signed certificate

**Found by** a model that read the project's own journal, docs and tests.

**How it showed.** It could not verify the set-up that the manual gives first.

**Cause.** It trusted only `authority`.

**Fix.** Without one it also trusts the file's certificate, as the nodes do.

**Test.** `test_load_trusts_the_certificate_that_the_nodes_share` in
`tests/sim/test_demo_and_its_commands.py`.

**Cost.** None.
