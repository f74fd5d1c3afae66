# S8: a limit in one tenant's refusal was set for all

**Found by** the first independent review of the backends (a model), and of the API.

**How it showed.** Other tenants' live chats were cut at 12 tokens.

**Cause.** Any limit that was read from an error went straight into the server's profile.

**Fix.** It stays with its step until that has succeeded within it. Live steps use no learned limit at all (W12).

**Test.** `test_a_limit_in_a_refusal_binds_no_other_step_until_that_one_has_kept_to_it` in
`tests/routing/attempts/test_cut_outputs.py`.

**Cost.** A server's small context is found again by each prompt that is too long for it.
