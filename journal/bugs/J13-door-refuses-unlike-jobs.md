# J13: jobs for an idle model got another job's refusal

**Found by** the independent tester of running steps (a model), and the independent tester of replication (a
model).

**How it showed.** Half of a tenant's jobs got `busy` beside 128 idle slots.

**Cause.** The door repeated a leader's refusal for all of the tenant's jobs.

**Fix.** It does so only for jobs with the same bounds and trial, and a like size and deadline. The refusal for a
full window still holds for all.

**Test.** `test_jobs_for_an_idle_model_are_taken_while_those_for_a_full_one_are_refused` in
`tests/contract/operations/test_jobs_beside_trouble.py`.

**Cost.** A flood of many different jobs reaches its leader more. That was not measured.
