# J86: sound jobs failed as `context_exceeded`

**Found by** the independent tester of the connectors to model servers (a model).

**How it showed.** On llama.cpp, a prompt with two small images was called cut. A 400 that asked for a higher `max_tokens` got six lower ones. Where four of five servers refused WebP, 4 of 30 jobs failed on the fifth.

**Cause.** The marker that stands for an image was counted as about 30 tokens of text, more than a small image has. The word "limit" in an error was taken to mean too large. And a limit that was guessed from some servers' refusals was held against one that had refused nothing.

**Fix.** Markers are removed before counting. An error that asks for more is a cut at that limit. If a guessed limit cuts an output at a server that has refused nothing, that server is asked once for all the room, uncounted.

On the virtual clock, with 20 seeds of ten jobs in each pool, these many jobs failed:

| | of 800, where only one server reads the prompt | of 1,400, where the limit is real |
| --- | --- | --- |
| Before | 186 | 0 |
| Forget the refusals after a cut | 17 | 44 |
| Keep them, and ask any server once for all | 79 | 0 |
| **Ask the same server, if it has a free slot** | 0 | 0 |

**Test.** `test_small_images_called_cut.py`, `test_too_few_tokens_read_as_too_many.py` and `test_guessed_limit_fails_jobs.py` in `tests/routing`.

**Cost.** A marker that an operator has set with `LLAMA_MEDIA_MARKER` is still counted.
