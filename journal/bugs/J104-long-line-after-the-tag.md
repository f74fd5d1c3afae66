# J104: a long answer on the line of `</think>` counted as all reasoning

**Found by** the independent tester of the fixes to answers (a model).

**How it showed.** By reading: with `reasoning_tag` set and no opening tag, an answer of over 200,000 characters on the tag's line was refused. No release had this.

**Cause.** C127's limit on work counted even a single pass over one line.

**Fix.** A whole text gets its longest pass free, which keeps the work linear.

**Test.** `test_a_long_answer_may_share_its_line_with_the_closing_tag` in `tests/backends/test_replies_in_doubt.py`.

**Cost.** None.
