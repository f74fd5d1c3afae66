# S65: one tenant's jobs grew past its share, and every tenant was refused

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** A hundred open jobs of 7 MB were admitted, and their `output` steps then doubled their charge.
Every tenant got 503 while they stayed open. It was a regression of S5's fix.

**Cause.** Jobs grow after they are admitted, and at the limit even a tenant that held nothing was refused.

**Fix.** Tenants that hold under 2% of the limit may have another 10% between them.

**Test.** `test_text_that_grew_past_the_limit_leaves_some_room_for_tenants_that_hold_little` in
`tests/admission/test_controller.py` failed before the fix.

**Cost.** Up to 128 MiB more in a partition. The separate limit on background jobs has no such reserve.

**Tried.** By reasoning only: sparing every tenant that holds little would leave memory unguarded where there are
many.
