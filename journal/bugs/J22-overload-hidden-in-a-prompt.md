# J22: an overload of one model was not refused if the long text was in a prompt or an instruction

**Found by** the independent tester of the fixes to routing (a model).

**How it showed.** About 170 of 240 jobs timed out. It is what was left of J5.

**Cause.** Admission counted only the input.

**Fix.** It counts the step's own text too, and so does the door.

**Test.** `test_an_overload_that_is_confined_to_one_model_is_refused` in
`tests/routing/queueing/test_admission.py`.

**Cost.** None that was seen.
