# W2: a change of `servers_file` excused a swapped server

**Found by** the first independent review of the backends (a model).

**How it showed.** Adding an unrelated server made the swapped one's answers accepted for good.

**Cause.** Any new list of servers counted as a reload. With several partitions, a server could also move to one
that had never seen it.

**Fix.** Only SIGHUP counts as a reload. Servers that leave are remembered, and a node's workers pool their tables
four times a second.

**Test.** `test_when_a_change_of_servers_moves_it_to_another_workers_partition` in
`tests/contract/operations/test_swapped_model.py`, which failed until the workers pooled them.

**Cost.** An address that returns with another model id needs a reload. The table keeps 10,000 former servers.
