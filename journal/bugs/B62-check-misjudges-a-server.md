# B62: `keelhaul check` passed a server that could run no step

**Found by** the independent tester of the clients and connectors (a model).

**How it showed.** It exited 0 for a server that answers as another configured model, whose replies a node
refuses. It also asked for a `reasoning_tag` that was set.

**Cause.** It never looked at the reply's model, and its short sample is cut while it still holds the opening
tag.

**Fix.** It judges the id by the nodes' own rule, and compares the tag with the setting.

**Test.** `test_a_server_that_answers_as_another_of_the_models_fails` and
`test_a_tag_that_is_set_is_not_asked_for` in `tests/cli/test_check_command.py`, which failed before.

**Cost.** None.
