# J138: `busy` with 99% of the budget left, or for indented text that a free model holds

**Found by** an independent tester of the fixes to budgets and settings (a model).

**How it showed.** A chain of 32 short steps was refused after one job that cost 0.00004 of 0.09. With a budget of 0, so were 3,000 tokens of indented code.

**Cause.** The guess at earlier outputs ignored their `max_tokens`, and could reach the whole budget. Indentation was estimated like words.

**Fix.** The guess respects `max_tokens` and stops at half of the budget. Indentation is treated like images (J136). The router's lower bound of 12 characters to a token was not used: ordinary texts of up to three contexts would wait for their time-out instead of getting `busy`. Other text that a model counts as far fewer tokens than estimated still gets `busy`. Also, the final 422 now needs the settings' budget to be too small as well as the last balance's, which may be from before a raise.

**Tests.** In `tests/money`: `test_busy_with_the_budget_unspent.py` and `test_pricing_a_new_job.py`.
