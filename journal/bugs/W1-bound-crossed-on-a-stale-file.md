# W1: a step with `min_model` completed on a weaker model

**Found by** the first independent review of the operator's tools (a model), and of execution.

**How it showed.** After one forgotten reload, steps that asked for `large` ran on `small`.

**Cause.** A bound that the executor's file lacked was taken for a removed model, and the strongest known one was
used.

**Fix.** An unknown bound permits no model. The step waits, and its time-out names the bound. A router that saw the
model removed uses only those that were on the allowed side of it, or the same model id under a new name, and
otherwise fails the job with `rejected`. Executors whose files lack the leader's servers get no slots (J1).

**Test.** `tests/routing/server_choice/test_step_bounds.py`.

**Cost.** After a restart, a step that names a removed model waits for its time-out, since that cannot be told from
a forgotten reload.
