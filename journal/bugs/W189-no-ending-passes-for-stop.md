# W189: half an answer, or a refusal, was committed as whole

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** Three streams passed: one with the text `"null"` or `"None"` as every `finish_reason`, one with an `error` inside its last choice, and one with `content` and `refusal` in the same delta.

**Cause.** Those words were listed as plain endings, a choice's `error` was not decoded, and a refusal was read only where there was no content.

**Fix.** The words are no ending, unless the model vouches for `unknown_endings`. Both fields are always read.

**Test.** `tests/backends/test_no_ending_passes_for_stop.py`.

**Cost.** None.
