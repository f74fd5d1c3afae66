# S44: one tenant's bodies of many small values stalled the cluster

**Found by** the independent tester of clients and tenants (a model).

**How it showed.** 600 clients each sent 99,000 brackets, which were refused. Another tenant's jobs took up to 26
s, the leader was deposed, and a node took 2.9 GB.

**Cause.** A turn of the loop began 128 changes, whatever it took to decode them. A handler that kept its refusal
was in a cycle with it, so the decoded body stayed until a collection.

**Fix.** Costly bodies take turns by tenant, charged by their bytes and values. After one that fills a turn by
itself, the next waits as long again. The dispatcher breaks the cycle.

**Test.** `test_bodies_of_many_values_hold_up_no_other_tenant_and_are_let_go`, which failed before the fix. In one
run of the tester's script, the other tenant's slowest job then took 0.24 s, and a node 124 MiB.

**Cost.** Bodies of over 2 MiB or 16,000 values get at most half of a process's time, and 503 after 4.5 s without a
turn.

**Since.** The wait was first measured on the wall clock. The independent tester of these fixes (a model) paused a node
for 15 s in such a turn, and it refused large bodies for 15 s more. It is now CPU time.
`test_a_pause_while_a_large_body_is_decoded_holds_up_no_later_one` failed before that.
