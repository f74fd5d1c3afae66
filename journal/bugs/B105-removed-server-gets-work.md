# B105: a removed server got work again

**Found by** the independent tester of settings, keys and money (a model).

**How it showed.** The first of three servers that differed only in their queries was removed by `apply`, and then got 20 of 40 requests.

**Cause.** They were committed by their places in the list, which meant other servers in each machine's older file.

**Fix.** Each is committed with salted hashes of its parameters, by which a machine finds it. See [the design](../model-identity.md).

**Tests.** `tests/contract/settings/test_removed_server_gets_work_again.py`, and `test_servers_that_differ_in_their_queries_are_found_in_an_older_file`.
