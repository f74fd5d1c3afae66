# C154: an overload of loops or sessions that were bound to one model was admitted

**Found by** an independent tester of the core (a model).

**How it showed.** With room for 267, up to 843 loops were accepted and at most 107 were on time. Of over 400 sessions, none was.

**Cause.** Admission added one wait in that model's queue for each listed step. A loop queues once a round, and a session once a call.

**Fix.** A step's wait counts for its loop's expected rounds, and for the session's expected later calls.

**Tests.** `test_overload_of_one_model.py` and `test_overload_of_bound_sessions.py` in `tests/executor`.
