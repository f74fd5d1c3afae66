# C8: a read error in `identity` stopped every start

**Found by** the first independent review of durability (a model).

**How it showed.** Each start exited 1 with "Input/output error" and no file name.

**Cause.** Only a wrong checksum counted as damage.

**Fix.** The node leaves the file as it is, reads it again each second, and starts afresh if that works. It
joins as an empty node, which sets its data aside, only once enough members to recover from have answered. A
lone node exits and names the file.

**Test.** `test_nodes_keep_their_data_while_their_identity_files_cannot_be_read` in
`tests/membership/test_joining_again.py`.

**Cost.** With a damaged identity, a node of three waits for both others. It could not have recovered without
them.

**Options.** Renaming the file and joining on one member's word, as the design did, lets a passing error on
two nodes of three set both their disks aside.
