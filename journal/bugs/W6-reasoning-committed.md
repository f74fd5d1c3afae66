# W6: reasoning was committed as the answer

**Found by** the first independent review of the model backends (a model).

**How it showed.** Thoughts that mentioned three backticks were committed with the answer. Thoughts that the
step's `stop` ended were committed alone.

**Cause.** A fence or quote in the thoughts paired up with one in the answer, so the closing tag looked
quoted. The stop string that vLLM and SGLang report was never read.

**Fix.** A tag is quoted only if the mark is unpaired on both sides of it, and a fence only if a bare closing
fence follows. Text with no closing tag that a reported stop string ended is reasoning, as it already was at
`max_tokens`.

**Test.** `test_only_a_leading_reasoning_block_is_cut` and
`test_reasoning_that_a_stop_string_ended_is_no_answer` in `tests/backends/test_output_check.py`.

**Cost.** A model with a `reasoning_tag` that answers without thinking, and is ended by the step's `stop`, is
retried.

A server that reports no stop string gives nothing to tell the two apart by. Learning for each server whether
its template opens the block was dropped, since a tenant can switch thinking off, and so bend it for others.
