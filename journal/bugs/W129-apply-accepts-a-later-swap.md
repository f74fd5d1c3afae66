# W129: an unrelated `apply` accepted a later swap

**Found by** the independent tester of the connectors to model servers (a model).

**How it showed.** Twenty seconds after a key was added, a large model's server began to run the small one, and half of the jobs got its text.

**Cause.** A reload forgot every server's id until its next answer, however late that came.

**Fix.** A reload forgets nothing. It accepts the ids that the table already shows as changed. The same new id is then accepted on the model's other servers, or a rolling change would need an `apply` for each. The table keeps its form, and each entry is renewed, so that nodes of 0.6.0 forget nothing either.

**Test.** `tests/routing/test_model_ids.py`.

**Cost.** An `apply` that comes before the first answer under a new id must be repeated.
