# S48: a crowd of one tenant's lists cost the cluster its majority

**Found by** the independent tester of clients and tenants (a model).

**How it showed.** 3,000 clients repeated a list of 1,000 jobs. The leader was deposed, and 10 of another tenant's
26 jobs failed or took over 10 s.

**Cause.** S6's fix made reads and feed pages take turns, but not lists.

**Fix.** Lists take turns by tenant in each partition. One turn covers memory and the first page of the archive, so
a crowd's lists end one by one and do not all time out together. A longer search takes a turn for each page.

**Test.** `test_a_crowd_of_lists_takes_turns_and_lets_another_tenant_by`. In one run of the tester's script, the
other tenant's slowest job then took 0.21 s.

**Cost.** A list with no turn in 4.5 s gets 503.
