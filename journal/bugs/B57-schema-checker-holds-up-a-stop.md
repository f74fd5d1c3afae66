# B57: a schema checker held up its node's stop

**Found by** the tester who checked a record of clients' requests against every promise (a model).

**How it showed.** With two workers, within 30 s of a job with a `json_schema`, SIGTERM took an idle node 27.2 s and not 1.4 s. Under load a worker was then killed, and six requests got no reply.

**Cause.** Descriptors that are passed to a process stay inheritable there, and uvloop's way to start a process leaves them open. So the checker kept the pipes by which workers meet as they stop, and the folder's lock.

**Fix.** A worker marks all that it was passed as not inheritable.

**Test.** `test_a_workers_schema_checker_does_not_hold_up_a_stop` in `tests/runtime/test_signals.py`, which failed without the fix.

**Cost.** None.
