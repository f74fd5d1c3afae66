# S67: each read of a job of skipped steps joined its input 255 times

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** A message of 23,000 parts and 255 skipped steps made each read hold the loop for over 1 s.

**Cause.** Finding the one text that a skipped step names built all named texts, the input among them.

**Fix.** The input is joined only if it is named. The tester's reads now take 0.04 to 0.07 s.

**Test.** `test_a_skipped_step_leaves_the_input_alone_unless_it_names_it` in `tests/jobs/test_sizes.py` failed before
the fix.

**Cost.** None.
