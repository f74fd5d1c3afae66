# B86: a tenant far over its share got 503, not 429

**Found by** an independent tester (a model), with `keelhaul chaos stories shares-apart --seed 1813`.

**How it showed.** Two tenants each asked for more than the whole pool. One got 829 replies of 429. The other got 34, and 2,901 of 503.

**Cause.** A tenant was over its share if it held more than its part of the jobs in flight. Of two tenants, that can be true of only one.
And one with long steps holds few jobs, since its queue reaches their deadline sooner.

**Fix.** It is also over its share if it has a job for each of its slots, and with those just refused asks for four times as many.
Comparing offers alone would have moved the 503 to the other tenant.

**Test.** `test_a_flood_of_long_steps_is_over_its_share_beside_one_that_holds_more_jobs` in `tests/routing/queueing/test_admission.py`.

## `/v1/pool` missed a starved node

This came up in the same check (`starved --seed 1739`), and was the checker's fault. It repeated once in a further run. That call ended after 1.02 s, and the missed node took 2.3 s or more
over each of the 28 requests that clients sent it in the call's first half second. The API promises to list a node that does not answer within a second, and it did.
The checker now allows that, but only if the call waited its second and the node took as long over a request that needs no other node.
