# J69: weights were skewed after a start

A tenant with three times another's weight got 84 to 88% of a new pool, not 75%. A test on real nodes, which allows up to 85%, failed now and then, and looked flaky.

A turn is charged at its tenant's mean request time. That mean began at a guess of 1 s, and moved a twentieth of the way with each request. With requests of 0.3 s,
the tenant with more turns shed the guess sooner, was charged less, and so got still more. The mean is now a plain one over a tenant's first 20 requests.

`test_weights_hold_from_a_cold_start` gave 70 of 80 before the fix.
