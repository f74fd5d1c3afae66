# W169: a stray quotation mark in the reasoning let half an answer be committed

**Found by** the independent tester of the fixes to answers (a model).

**How it showed.** Of `<think>He said "hi.</think>Use the "</think>" tag, 5" wide.`, only the text after the second tag was committed. 0.6.0 did the same.

**Cause.** Marks are paired from the start of the line, so the stray one made the real tag look quoted, and the quoted one real.

**Fix.** A tag between two like marks, of which the first follows a space, is always quoted. This text then has no certain end of its reasoning, and is no answer.

**Test.** `test_a_stray_mark_does_not_make_a_quoted_tag_the_answers_start` in `tests/backends/test_replies_in_doubt.py`.

**Cost.** Such a step is tried again.
