# S9: a tenant could confirm guesses at a model's key

**Found by** the first independent review of the API (a model).

**How it showed.** A server repeated a guess such as `tools[9f3c]`. The tenant saw `tools` if the guess was
wrong, and nothing if it was in the key.

**Cause.** The stored error hid a whole token that shared four characters with the key, public words included.
Hiding also moved the place where a long message was cut.

**Fix.** A word of the tenants' vocabulary is never hidden because of the key, and each token is charged its
longer form before the message is cut.

**Test.** `test_what_a_tenant_is_shown_never_depends_on_the_key` in `tests/backends/test_server_errors.py`:
300 seeded errors under six keys.

**Cost.** An operator sees somewhat less of a long error.
