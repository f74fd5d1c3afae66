# W15: a cursor served any tenant

**Found by** the first independent review of the API (a model).

**How it showed.** Used for another tenant it skipped jobs in silence, and its numbers showed how much others
write.

**Cause.** It was the plain places in the shared logs.

**Fix.** It is sealed with AES-SIV for its tenant, under a key from the cluster's id, and its indexes have one
width. Cursors of 0.4.0 still work, for any tenant, since they name none.

**Test.** `test_a_cursor_serves_only_its_tenant_and_its_cluster` in `tests/gateway/test_cursor.py`.

**Cost.** Cursors are longer.
