# B144: undoing a move by a reload stopped a model that has a key

**Found by** a tester of the settings' fixes (a model).

**How it showed.** One reload moved a model, and a second moved it back. Every job then timed out.

**Cause.** The fix of S138 kept the new servers, for which no machine's file had a key any more.

**Fix.** A model that needs a key or a query is kept only from the servers that `apply` is recorded to have removed. Lending the key was not chosen, since it would reach servers that it was not listed with. Dropping the rule for all models would have given up protection that stops nothing.

Two costs remain. Nothing records an `apply` before `finalize`, so S138 is open for such moves. After a recorded one, a machine with the old file cannot use the model, since the only other choice is to send text to the removed servers.

**Tests.** `tests/settings/test_old_file_and_pools.py` and `test_former_servers_and_workflows.py`.
