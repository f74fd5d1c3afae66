# J89: a hung scorer or odd logprobs cost the job

**Found by** the independent tester of the connectors to model servers (a model).

**How it showed.** Six instant steps timed out after 10 s beside a hung scorer. A provider whose `logprobs` is a number failed every job.

**Cause.** The wait for a score ignored the job's time. A chunk with `logprobs` of another shape could not be decoded.

**Fix.** A scorer gets at most half of what is left until 80% of `timeout_s`. Unreadable `logprobs` are dropped. The deadline does not bound the wait, since a sound scorer would then lose its say in every tight job.

**Test.** `test_hung_scorer_fails_job.py`, `test_logprob_shape_fails_jobs.py` and `test_replies_in_doubt.py` in `tests/backends`.

**Cost.** Outputs in the last fifth of a job's `timeout_s` have no score.
