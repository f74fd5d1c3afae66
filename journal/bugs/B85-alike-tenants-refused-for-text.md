# B85: tenants that all sent large prompts got 429 for their text

**How it showed.** With prompts of 50 to 400 KB from every tenant, 5.4% of jobs were refused as over their tenant's share, before the limit on jobs applied.

**Cause.** A tenant was refused if it had lately sent twice the text of the quietest other. With uneven traffic nearly everybody has.

**Fix.** The rule is there because a limit on the number of jobs is unfair to small ones. So it now compares sizes: the tenant's recent pieces must be eight times the others' mean job.

**Test.** `test_tenants_whose_prompts_are_all_large_are_not_refused_for_their_text` in `tests/admission/test_controller.py`.
