# W35: a cached prompt was counted as output

**Found by** the independent tester of the fixes to answers (a model).

**How it showed.** With a gateway whose `prompt_tokens` leaves out the cached part, a three-token answer was
taken as cut.

**Cause.** The first fix of B11 took all of `total_tokens` beyond the prompt for output.

**Fix.** The total is read only to explain a `length` that the server gave, and adds no more than
`reasoning_tokens` where that is stated.

**Test.** `test_a_cached_prompt_that_is_only_in_the_total_shows_no_cut` in
`tests/backends/test_output_check.py`.

**Cost.** None.
