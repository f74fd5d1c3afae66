# C19: a runner that missed a move ignored its new file

**Found by** a checker of a record of clients' requests against every promise (a model).

**How it showed.** It was paused while every node was replaced. After a reload it still answered "No node
answers".

**Cause.** The file's nodes were used only while no members were known.

**Fix.** They are dialled too whenever no majority of the known members is connected.

**Test.** `test_a_runner_that_missed_a_move_finds_the_nodes_of_its_new_file` in
`tests/contract/membership/test_following_members.py`.

**Cost.** None.
