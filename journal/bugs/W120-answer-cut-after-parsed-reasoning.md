# W120: an answer that showed `</think>` after parsed reasoning lost its start

**Found by** a tester (a model), as a lead.

**How it showed.** With `reasoning_tag` set and reasoning in its own field, an answer with the closing tag on a line of its own was committed from there on. Without that setting it was whole.

**Cause.** A server that ends its reasoning too early sends the same reply, and the check took it for that.

**Fix.** Either guess can commit a wrong text, so such an output is no answer, and the step is tried again.

**Test.** `test_an_answer_after_parsed_reasoning_never_loses_its_start`.
