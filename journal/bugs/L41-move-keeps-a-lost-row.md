# L41: a move let go of the only good copy of a job

**Found by** the independent tester of the operator's tools and stored state (a model).

**How it showed.** A read error lasted through one change of nodes, and passed before the next removed that node. The
job then gave 503 everywhere.

**Cause.** New nodes had stored it as lost, and passed that on. Only a client's read or an audit asked for it again.

**Fix.** A node asks its peers for such a row before it puts it in a page, which audits use too. The catalog also
indexes them, and a node asks for some every 3 s.

**Test.** `test_a_lone_node_with_a_damaged_job_can_grow` in `tests/contract/disk/test_damaged_jobs.py`, and the tester's script.

**Cost.** While a job stays lost, its bad sector is read every few seconds.
