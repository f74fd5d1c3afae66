# W31: a padded table that fitted was never sent

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** On llama.cpp, a prompt of 530 tokens in a context of 1,024 got `context_exceeded`.

**Cause.** Models were ruled out at 12 characters a token, and a run of spaces has many more.

**Fix.** A sample of the input shows how much repeats the character before, and that counts at 128.

**Test.** `test_a_padded_prompt_that_fits_is_answered` in `tests/routing/attempts/test_cut_outputs.py`.

**Cost.** A thousand comparisons for a long job.

**What failed.** One bound of 64 for all text sent prompts that were plainly too long, which a test of the API
caught.
