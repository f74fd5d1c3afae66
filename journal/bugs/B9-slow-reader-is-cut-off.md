# B9: a slow reader was cut off when its job completed

**Found by** the independent tester of the clients (a model).

**How it showed.** The stream ended early with no error event.

**Cause.** Cancelling the task that sent live text cancelled a future that all of aiohttp's writers share.

**Fix.** Writes form a chain of tasks that no caller's cancellation reaches.

**Test.** `test_a_reader_that_is_behind_when_the_job_completes_gets_it_all` in
`tests/api/test_slow_streams.py`.

**Cost.** One task for each write.
