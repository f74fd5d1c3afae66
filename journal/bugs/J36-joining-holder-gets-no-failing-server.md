# J36: a holder that joined while a model was failing got none of its servers

**Found by** the independent tester of running steps (a model), in a fuzzer.

**How it showed.** The assignment left it no slot of that model. Its jobs could not test the servers, and would
wait until another holder's job did.

**Cause.** Servers that are out of service stay with their holder.

**Fix.** A holder with no slot of a model takes one from the holder that has most.

**Test.** `test_a_holder_that_joins_while_a_model_is_failing_can_test_its_servers` in
`tests/leader/test_slot_assignment.py`, which failed before.

**Cost.** If a partition has only one slot of the model, two holders share it, as they do when it works.
