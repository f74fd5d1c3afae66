# W163: two messages of one role ran together

**Found by** the independent tester of the fixes to answers (a model).

**How it showed.** "12" and "34" became "1234" at a server that puts nothing between parts. No release had it.

**Cause.** W125's first fix joined all consecutive messages, as parts.

**Fix.** Plain messages stay apart. Beside calls or results, their texts are joined by a blank line.

**Test.** `tests/api/test_same_conversation.py`.

**Cost.** None.
