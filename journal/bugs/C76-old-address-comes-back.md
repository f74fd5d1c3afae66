# C76: a file that left out a replaced member brought back its old address

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** A member moved to another address by a reload. A peer that then crashed, and started with a file that lacked that member, never recovered.

**Cause.** A file's addresses were saved only at a start. For a node that had been added, the address recorded then also won over the saved one.

**Fix.** A reload saves them too, and the last file's address wins, unless the name has returned or is leaving.

**Test.** `test_a_replaced_machine_is_found_once_the_file_leaves_its_node_out` in `tests/contract/membership/test_following_members.py`. Both cases failed without the fix.

**Cost.** One write of the identity file at a reload that changes an address.

**Limit.** A name that has returned, moved again, and is then left out of the file is looked for where it returned. Listing it again ends that.
