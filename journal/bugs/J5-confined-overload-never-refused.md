# J5: an overload that was confined to one model was never refused

**Found by** the first independent review of routing (a model).

**How it showed.** 172 of 240 jobs timed out, when their length or trial left them one model.

**Cause.** Admission looked only at a step's bounds.

**Fix.** It asks the function that dispatch uses (`routing/server_choice/eligible.py`).

**Test.** `test_an_overload_that_is_confined_to_one_model_is_refused` in
`tests/routing/queueing/test_admission.py`.

**Cost.** More work in admitting a job that does not plainly fit every model.
