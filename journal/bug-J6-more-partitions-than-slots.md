# J6: a model with fewer slots than partitions is overfilled

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** After `repartition` to 8, a server with 2 slots ran 8 requests.

**Cause.** Every partition needs a slot of every model, and takes one whether or not there is one.

**Fix.** Not fixed. It needs partitions to lend each other slots. `repartition` reads no config file, and a reload
can shrink a model later, so refusing there would not do.

**Test.** `test_a_model_with_fewer_slots_than_there_are_partitions_is_not_overfilled` in
`tests/leader/test_slot_assignment.py`, which is expected to fail.

**Cost.** None.
