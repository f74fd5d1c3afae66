# W96: llama.cpp cut a long prompt, and the job completed

**Found by** the independent tester of the connectors to model servers (a model), once, beside [W8](W8-context-shift.md). It was left as a caveat until the
manual's caveats were reread.

**How it showed.** Release b6191 with its defaults read 402 tokens of a prompt of 914, and the job completed on that answer. So did b6441 with
`--context-shift`. b9222 refuses such a prompt either way.

**Cause.** The reply counts only the tokens that were left, which look like a whole prompt.

**Fix.** After an answer from llama.cpp to 128 tokens or more, the server is asked to render and tokenize the same request. A count that is higher than the
reply's is a context overflow. On those three real releases the long prompt now fails with `context_exceeded`, and no prompt that fits was called cut.

**Test.** `tests/backends/test_llama_cpp_cuts.py`. Eight cases failed without the fix.

**Cost.** Two more requests for such an answer, neither of which runs the model. They were not timed. A prompt whose text or tokens pass 4 MiB
of JSON cannot be counted, and gets no answer from llama.cpp.

**Wrong guess.** The build number in `system_fingerprint` seemed a way to spare new releases. conda-forge's b6191 says 131 there, and its b9222 says 1.

**What failed.** An independent tester of this fix (a model) found two faults. A count whose reply broke off, or was a 500, was taken for a missing endpoint, so a job
completed on a cut prompt. Those now fail the attempt. And HAProxy answers 503 to a path that it has no rule for, so behind one that passed on only `/v1`, every job with
a prompt of 128 tokens timed out. A 503 in HTML now counts as a missing endpoint if it comes twice, and `/v1/models` answers in between. An overloaded proxy could do just that.
A proxy that drops such requests, or gives another 5xx, still fails those jobs. The file's last three tests show this, and five of their cases failed before.

**What remains.** A server that answers 404 to `/apply-template` or `/tokenize`, as behind a proxy that passes on only `/v1`, gives nothing to tell a cut by.
Its answers are used, since refusing them would fail every such job on sound servers too. That case is an expected failure.
Any other 4xx but 408 and 429, and a whole reply of another shape, count the same. And with `--keep -1`, b6191 cuts only the excess, so the tester saw cuts of up to 16 tokens
pass with `max_tokens` at 1. A longer answer then ends past `context_tokens`, and is an overflow.

**Closed after 0.5.0.** A prompt that cannot be counted now gets no answer, and the error names the path. That costs sound servers behind such a proxy their long
prompts until the path is passed on, which `keelhaul check` now reports. The guess at HAProxy's 503 is gone.
