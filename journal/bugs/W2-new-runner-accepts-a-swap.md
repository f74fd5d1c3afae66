# W2: a new runner accepted a swapped model

**Found by** the independent tester of running steps (a model), and the independent checkers of the record of every
promise (models).

**How it showed.** 20 of 60 jobs completed on a refused server once a runner had started.

**Cause.** It got slots before it heard any ids, and ignored those of servers that it held. A router also took its
own servers for all of the model's.

**Fix.** The leader sends the table before any slot. A new id is accepted only once all the model's live servers
give it, whoever holds them. Meanwhile a step waits up to 30 s for other slots.

**Test.** `test_for_background_jobs_and_new_runners` in `tests/contract/operations/test_swapped_model.py`, and
`test_a_router_does_not_accept_an_id_that_only_its_own_servers_give` in
`tests/routing/attempts/test_cut_outputs.py`.

**Cost.** When all servers change at once under several executors, each must have had a request before any answer
is accepted.
