# W12: a guessed `max_tokens` cut other tenants' live chats

**Found by** the independent tester of running steps (a model), and the independent tester of the connectors (a
model).

**How it showed.** After another tenant's Chinese prompts, or one refused job, chats that fitted were cut and
failed.

**Cause.** A live step got the estimates and learned limits that other steps can correct by a retry.

**Fix.** It first asks for all that could fit, and uses no learned limit. A refusal comes before any text, so it
can be mended.

**Test.** `test_others_dense_prompts_do_not_lower_a_live_steps_limit` and the test after it in
`tests/routing/attempts/test_cut_outputs.py`.

**Cost.** Where its limit does not fit, each live step is refused once.

**What failed.** Some vLLM releases count a prompt only up to the limit, so each retry asked for 2 tokens less and
the chat failed. The tester of the fixes to answers (a model) found that. A second refusal that lowers the limit by
under a tenth is no longer believed.
