# W160: after a long line of reasoning, an answer lost its start

**Found by** the independent tester of the fixes to answers (a model).

**How it showed.** The answer mentioned `</think>`, and was committed from there on. No release had it.

**Cause.** C127's first fix paired marks only near a tag, and took the last tag of a longer line's text for the real one. It also missed indented fences.

**Fix.** Whole lines are paired again. A text for which that would take too long is no answer, so nothing is guessed.

**Test.** `tests/backends/test_replies_in_doubt.py`.

**Cost.** None.
