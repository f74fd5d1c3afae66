# T13: a job that was acknowledged after its client gave up was never audited

**Found by** a tester (a model). Only the checker was at fault.

**How it showed.** In `kill-minority` on far too few cores, `never_lost` named hundreds of jobs that were acknowledged in the run's last seconds. [None was lost](../one-worker-nodes.md#on-too-few-cores) when the run was repeated.

**Cause.** A client whose patience ended left its submit in flight. The 202 was recorded, but the client never learned the id, so nothing read the job.

**Fix.** The client waits for its last submits. It cancels a job that one of them created, and the audit reads it. A starved run may still report such a job as stuck.

**Test.** `tests/chaos/test_late_acknowledgement.py`.
