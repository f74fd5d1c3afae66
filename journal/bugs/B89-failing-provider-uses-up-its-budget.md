# B89: a provider's outage used up its budget

**Found by** the independent tester (a model), before any release had budgets.

**How it showed.** A server that answered 502 at once got 2.4 requests a second, and 9 of a budget of 50 went in 30 s.

**Cause.** A 502 may come after the work was done, so it counts in full. Any new step with nowhere else to go may try a failing server.

**Fix.** A paid server that fails in such a way gets its trials after pauses as long as the outage has been, from 2 s to 30 minutes.
Counting a quick 502 as free was not chosen, since the budget would then rest on a guess about a proxy.

**Test.** `test_an_outage_whose_failures_count_in_full_gets_few_trials` failed before the fix.

**Cost.** The model may return to use as long after its outage as that lasted.
