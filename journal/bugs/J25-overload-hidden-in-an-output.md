# J25: an overload of one model was not refused if the long text was a client's output

**Found by** the independent tester of the fixes to routing (a model).

**How it showed.** About 170 of 240 jobs timed out.

**Cause.** Admission counted only predicted outputs.

**Fix.** It counts a client's own too, and so does the door.

**Test.** `test_a_clients_long_output_confines_the_steps_after_it` in `tests/routing/queueing/test_admission.py`.

**Cost.** None that was seen.
