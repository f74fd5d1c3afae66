# J53: a later append cost a step its model's successor

**Found by** a tester of the fixes to routing (a model), by reading. A developer (a model) reproduced it on a virtual clock.

**How it showed.** A step with a `min_model` was appended. One reload added a stronger model, and a second removed the step's. If the job was then appended to
again, it failed. Without that append it completed.

**Cause.** A successor stands in only for a step that is older than the removal, and every appended step was dated by the job's last append.

**Fix.** An executor reads the time of each append from the job's history.

**Test.** `test_an_appended_step_goes_to_its_models_successor` in `tests/routing/server_choice/test_step_bounds.py`. Its case with a second append failed before.

**Cost.** One more pass over a job's history when an executor takes it.
