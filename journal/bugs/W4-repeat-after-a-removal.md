# W4: a keyed repeat got 422 once its workflow or model was removed

**Found by** a model that read the project's own journal, docs and tests.

**How it showed.** The caller took a saved job for a refused one.

**Cause.** The body was checked against the present settings before its key was looked up.

**Fix.** A keyed submit or chat that the settings refuse is sent with a name that no deletion has, so it can
only find. It gets the refusal only if no job has the key.

**Test.** `test_a_repeat_finds_its_job_after_what_it_names_is_removed` in
`tests/api/test_edited_workflows.py`.

**Cost.** Such a refusal now needs the leader.
