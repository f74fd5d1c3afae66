# W37: an answer that showed a reasoning block lost its first half

**Found by** the independent tester of the fixes to answers (a model).

**How it showed.** An answer with `raw = """<think>` at the end of a line was cut at the closing tag.

**Cause.** The fix of W25 ignored any opening tag in mid-line.

**Fix.** Only a tag with text on both sides of it is a mention.

**Test.** `test_only_a_leading_reasoning_block_is_cut` in `tests/backends/test_output_check.py`.

**Cost.** None.
