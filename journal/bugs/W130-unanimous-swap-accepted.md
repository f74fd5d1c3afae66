# W130: a swap was accepted once every server had made it

**Found by** the independent tester of admitted faults (a model).

**How it showed.** Both servers of a model began to run `tiny-1b`, and 10 of 10 jobs got its text while the status still asked for consent.

**Cause.** A rule took agreement among the servers for intent, but a bad rollout agrees too.

**Fix.** The rule is gone.

**Test.** `test_an_id_that_all_of_a_models_servers_give_still_needs_consent` in `tests/routing/attempts/test_cut_outputs.py`.

**Cost.** When a provider moves an alias to a new version, that model's steps fail until an operator accepts the id.
