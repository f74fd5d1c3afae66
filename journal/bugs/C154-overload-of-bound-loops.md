# C154: an overload of loops or sessions that were bound to one model was admitted

**Found by** an independent tester of the core (a model).

**How it showed.** With room for 267, up to 843 loops were accepted and at most 107 were on time. Of over 400 sessions, none was.

**Cause.** Admission added one wait in that model's queue for each listed step. A loop queues once a round, and a session once a call.

**Tried, and kept.** A step's wait counts for its loop's expected rounds, and for the session's expected later calls. That was not enough: 74 of 496 loops and 49 of 538 sessions were on time.

**Still open.** A trace of the loops shows the queue held under 45 steps for the first 20 s. Then shedding puts each job back by 50 to 60 s, by its predicted tokens. Predictions for like jobs vary from 20 to 24 tokens a round, which moves a turn by a whole deadline. A job with a low one finds none of 700 waiting steps ahead of it, is admitted, and displaces them. Next to try: count the admitted jobs that a new one would displace.

**Tests.** `test_overload_of_one_model.py` and `test_overload_of_bound_sessions.py` in `tests/executor`.
