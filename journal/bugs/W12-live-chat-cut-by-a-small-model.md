# W12: a live chat failed `context_exceeded` while a model had room

**Found by** the first independent review of the backends (a model).

**How it showed.** It was sent to a small context with a lowered `max_tokens`.

**Cause.** The choice counted on a retry that a live step never gets.

**Fix.** A live step goes only to models where all its `max_tokens` fit, or else to the largest context, unless
those have no working server.

**Test.** `test_a_live_step_goes_where_its_limit_fits` in `tests/routing/attempts/test_cut_outputs.py`.

**Cost.** A model with a context under 8,192 gets no live chats that set no limit, while a larger one works.
