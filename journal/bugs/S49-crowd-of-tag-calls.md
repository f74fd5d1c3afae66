# S49: one tenant's concurrent erasures of a tag deposed the leader

**Found by** the independent tester of clients and tenants (a model).

**How it showed.** 600 clients erased one tag of 2,000 open jobs. The leader was deposed twice, and half of another
tenant's jobs failed or took over 10 s.

**Cause.** Each call took one turn, and then made 250 changes at once.

**Fix.** A tenant's tag calls in one process act on 500 jobs at once in all. One that had to wait lists again,
since the work may be done. A turn for each batch would have let all of a crowd repeat the first.

**Test.** `test_a_crowd_that_erases_one_tag_does_not_multiply_the_work`, which failed before the fix. In one run of
the tester's script, the other tenant's slowest job then took 0.28 s.

**Cost.** A tag call behind two large ones of its own tenant waits, and gets 503 after 4.5 s.
