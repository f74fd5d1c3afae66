# S14: one passing 500 turned system prompts into user text

**Found by** the independent tester of the clients and connectors (a model).

**How it showed.** A 500 about an "IAM role" had the request sent again without its system message. That
succeeded because the fault had passed, and the dialect was kept.

**Cause.** Any 5xx with the word "role" counted as a chat template's refusal.

**Fix.** A 5xx counts only if it has a template's wording. With S7, a dialect also binds only one tenant.

**Test.** `test_a_passing_fault_is_not_taken_for_a_refused_role` in `tests/backends/test_requests_sent.py`.

**Cost.** A template whose refusal comes as a 5xx in unknown words fails the attempt.
