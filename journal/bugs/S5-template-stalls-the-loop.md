# S5: a prompt of braces stalled the loop

**Found by** the first independent review of the API (a model).

**How it showed.** A body of 8 MB held up every tenant for about a second.

**Cause.** A template is scanned mark by mark, several times.

**Fix.** One request's prompts may have 20,000 `{{`.

**Test.** The first two tests in `tests/jobs/test_sizes.py`.

**Cost.** A new limit.
