# S7: one refused role turned every tenant's system prompt into user text

**Found by** the first independent reviews of the API and of the model backends (models).

**How it showed.** After one chat with a `developer` message that the server refused, all system prompts went
as user text until a reload.

**Cause.** Any refusal about roles was taken to be about `system`, and the result was kept for the whole
server.

**Fix.** `developer` is first sent as `system`. A dialect is kept for one server and tenant, and a refused
role only if the chat began with one plain system message and a user's. For a step's own `system`, see W36.

**Test.** `test_a_refused_role_changes_no_other_chat` and
`test_one_tenants_refused_system_text_changes_no_other_tenants_chat` in
`tests/backends/test_requests_sent.py`.

**Cost.** One refused request for each tenant and server that needs a dialect.
