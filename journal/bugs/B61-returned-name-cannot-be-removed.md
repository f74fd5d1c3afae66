# B61: a returned name whose machine was replaced could not be removed

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** A node was removed, added again, and later given a machine at another address. A change that removed it, and whose new nodes needed it to recover, was always called off.

**Cause.** A change records where the leaving members are. For a returned name it took the address at which that had been added.

**Fix.** It takes the file's address for the leader itself, and for each member that it reaches there.

**Test.** `test_a_name_that_returned_and_then_got_another_machine_can_be_removed` in `tests/contract/membership/test_following_members.py`, which failed without the fix.

**Cost.** None.
