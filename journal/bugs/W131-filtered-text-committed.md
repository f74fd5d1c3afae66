# W131: text that a provider's filter cut was committed as whole

**Found by** the independent tester of the connectors to model servers (a model).

**How it showed.** A gateway said `stop`, with a `native_finish_reason` of `refusal`, and half a sentence completed its job.

**Cause.** The provider's word was tested against only one of the lists of endings.

**Fix.** Both words go through one function, and the worse counts.

**Test.** `tests/contract/backends/test_native_cut_committed.py` and `tests/backends/test_replies_in_doubt.py`.

**Cost.** None.
