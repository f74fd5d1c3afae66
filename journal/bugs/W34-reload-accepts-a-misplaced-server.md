# W34: any reload accepted a server in the wrong list

**Found by** the independent tester of the fixes to answers (a model).

**How it showed.** After a SIGHUP with an unchanged file, 26 of 60 jobs completed on it.

**Cause.** The fix of W24 stored the refusal as a change of id, which a reload accepts.

**Fix.** A server that has never had an answer accepted is still new after a reload.

**Test.** `test_no_reload_makes_a_misplaced_servers_first_id_its_own` in
`tests/routing/attempts/test_cut_outputs.py`.

**Cost.** None that was seen.
