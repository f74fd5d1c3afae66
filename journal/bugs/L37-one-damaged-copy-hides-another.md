# L37: one damaged archive hid the jobs of another from `--vouch`

**Found by** the second independent tester of 0.5.0's fixes to storage and consensus (a model).

**How it showed.** It was only read. In a test, a lone node with two archives set aside gave up a job that only the
smaller one had.

**Cause.** Each copy in turn closed the whole range that it claimed, and one that could not say claimed everything.

**Fix.** The rows of all copies are merged by index, and no copy is believed about what is absent
(`disk/last_resort.py`). A copy counts only up to a fork that gave up its history.

**Test.** `test_a_larger_copy_that_cannot_say_what_it_holds_hides_no_newer_one` and the two after it in
`tests/disk/test_salvage.py`, which failed before.

**Cost.** Every copy is read whole.
