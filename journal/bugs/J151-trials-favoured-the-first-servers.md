# J151: after an outage, a waiting step tried only the first servers in the file

**Found by** an independent tester (a model).

**How it showed.** The last of eight servers recovered. After 100 s the job's tries were `[20, 8, 0, 0, 0, 0, 0, 0]`.

**Cause.** Once the step had tried every server, they tied. The first two were due again before each back-off had ended.

**Fix.** The server whose trial is longest overdue goes first. The same job took 19 s, with no server tried twice.

**Test.** `tests/executor/test_recovered_servers.py`, with one runner.
