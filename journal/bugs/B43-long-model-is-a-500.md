# B43: a keyed chat with an overlong `model` got a 500

**Found by** the independent tester of the fixes to requests (a model).

**How it showed.** It did so at a runner.

**Cause.** My fix of W4 sent the unchecked name to look for a job, and the node could not decode it.

**Fix.** No workflow can have had such a name, so nothing is looked for.

**Test.** `test_a_repeat_finds_its_job_after_what_it_names_is_removed` in
`tests/api/test_edited_workflows.py`.

**Cost.** None.
