# S52: a tenant whose steps were retried took most of the slot time

**Found by** the independent tester of clients, connectors and tenants (a model).

**How it showed.** Of two equal tenants, the one whose outputs were invalid had 465 slot seconds, and the other 59.
With a slow schema, such retries kept another tenant's job waiting for up to 41 s. On a virtual clock, second
outputs after low scores did the same: 71% against 29%.

The same tester found that a tenant which stops reading its long live chats held 14 of 16 slots. It now holds 7.9.

**Cause.** Only a step's first attempt took a turn in the shared queue, and a turn cost the time of one successful
request.

**Fix.** A retry waits for a turn like any step. Every request's time is measured, however it ends, and a tenant's
turns pay for its second outputs and for the replacements of silent requests.

**Test.** `test_a_tenant_whose_steps_are_made_again_gets_no_more_slot_time` in
`tests/routing/queueing/test_tenants.py`, whose two cases failed before. The finder's tests now give 260 against
258 slot seconds, and waits of 1.4 and 0.6 s (one run each).

**Cost.** In a full pool a retry can wait behind other tenants' turns. The routing benchmark's `burst` and `overload` missed 21.1 and
33.0% before S41, S42 and this fix, and 21.3 and 33.0% after (the mean of quillmark and atrium, one seed).

**What failed.** A later tester got 338 slot seconds against 174 with `min_model` beside an idle model, where steps wait in their model's own queue.
When the step whose turn it was shunned the free server, another of its tenant's took the slot, and the turn stayed unspent. It is now spent. The test
gained that case, which failed before.
