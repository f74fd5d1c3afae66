# B145: a drain was dropped along with a returning server

**Found by** a tester of the settings' fixes (a model).

**How it showed.** One reload added a server that `apply` had removed, and drained another. That one went on getting steps.

**Cause.** Keeping a model's servers also kept its whole `draining`.

**Fix.** The file decides `draining` for the kept servers that it lists, unless that would leave the model with no server.

**Tests.** `tests/settings/test_old_file_and_pools.py` and `test_former_servers_and_workflows.py`.
