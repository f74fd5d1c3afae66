# J121: behind a proxy, a server that counts only uncached tokens seems to cut prompts

**Found by** the independent tester of the fixes to replies (a model).

**How it showed.** A first job passed. The next, with the same 840-word system prompt, had a count of 12 and failed as `context_exceeded`. Release 0.6.0 completed it.

**Cause.** The fix to [W164](W164-small-count-hides-a-cut-prompt.md) judges small counts too.

**Fix.** None by default. The tester proposed to believe a server that has once counted so large a prompt in full. But one address may be a proxy for replicas with different contexts, or be restarted with a smaller one. One that then drops the system message sends these very bytes, 1,000 and then 12, with a wrong answer.
A recount that spoils the cache was weighed too, and not built. It may reach another replica, and [such probes passed cut prompts](W164-small-count-hides-a-cut-prompt.md#the-small-probe), so it would trade this failure for a wrong answer.
The error now names `low_prompt_counts`, which [can be set during an upgrade](J103-no-vouching-before-finalize.md).

**Test.** `tests/contract/backends/test_sound_replies_near_broken_ones.py` has the expected failure, the setting and the error.
