# C12: SIGTERM during an import was lost

**Found by** the first independent review of execution (a model).

**How it showed.** A worker that was still starting ran on, and its node waited for it for ever.

**Cause.** The early handler raised `SystemExit`, which Python discards in the callback that follows each
import.

**Fix.** The early handler exits at once, since nothing is open yet. Worker 0 stops the others with a byte on
their standard input, which waits for them.

**Test.** `test_sigterm_while_a_worker_imports_ends_the_node` in `tests/runtime/test_signals.py`.

**Cost.** None.
