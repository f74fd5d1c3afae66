# W24: a server in the wrong model's list was accepted

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** 24 of 48 jobs with `min_model: "large"` completed on a new server that said `small`.

**Cause.** Only a changed id was checked against the other models' ids.

**Fix.** A first id is checked too, and `status` names the server.

**Test.** `test_a_new_server_that_answers_as_another_model_is_refused` in
`tests/routing/attempts/test_cut_outputs.py`.

**Cost.** A server that rightly answers with another configured model's id needs that id as its own model's
`model`.
