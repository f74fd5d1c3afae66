# J9: moving a busy server to another model restarted every step

**Found by** the independent tester of running steps (a model).

**How it showed.** A full cache then raised ValueError.

**Cause.** The server was recounted in the request's old model.

**Fix.** It is recounted in its own.

**Test.** `test_a_request_may_outlast_its_model` in `tests/routing/server_choice/test_step_bounds.py`.

**Cost.** None that was seen.
