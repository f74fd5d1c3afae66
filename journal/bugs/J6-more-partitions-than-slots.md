# J6: a model with fewer slots than partitions was overfilled

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** After `repartition` to 8, a server with 2 slots ran 8 requests.

**Cause.** Every partition needs a slot of every model, and takes one whether or not there is one.

**Fix.** With such a model, every partition's leader chooses the same process, which holds back its requests to that
model until one of its slots is free. At first each worker of the machine counted by itself. Now a machine's first worker runs an executor for
every partition if the file that it starts with has such a model. After a reload that first brings one, the workers count apart until a restart,
and so do two machines while the work moves between them.

**Test.** `test_a_model_with_fewer_slots_than_there_are_partitions_is_not_overfilled` in
`tests/contract/operations/test_jobs_beside_trouble.py`. Its case with four workers failed before the second fix.

**Cost.** One process then runs all the jobs. A router takes a request that is held back for a slow one, and
`/v1/pool` counts it as running.

**Options.** The whole fix is for partitions to lend each other slots, which needs messages between their leaders.
`repartition` reads no config file, and a reload can shrink a model later, so refusing there would not do.
Giving the first worker those executors always would cost every large cluster their upkeep.
