# S73: a new pool took another's servers

**Found by** the independent tester of settings, keys and money (a model).

**How it showed.** After `apply` added a private pool with the same `model` as a shared one, 10 of 10 requests of its tenant went to the shared pool.

**Cause.** A machine whose file lacked the new model took any entry with the same `model`, and so its `servers_file`.

**Fix.** `ids_of_entries` gives each entry of a file to at most one model. See [the design](../model-identity.md).

**Tests.** `tests/contract/settings/test_new_pool_takes_anothers_servers.py`, and `test_an_older_file_gives_no_model_anothers_key_or_servers`.
