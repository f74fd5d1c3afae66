# S95: each restart set the log's two-minute timer back

**Found by** the independent testers of stored state and of the operator's tools (models).

**How it showed.** After two restarts, deleted text was still in a log 160 s later.

**Cause.** The timer began at each start.

**Fix.** It begins when the log's manifest was last written.

**Test.** `test_a_restart_does_not_put_the_next_checkpoint_off` in `tests/disk/test_checkpoints.py`.
