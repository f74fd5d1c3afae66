# W17: after a restore, jobs completed with the answer to another question

**Found by** the independent checkers of the record of every promise (models).

**How it showed.** A runner was running appended steps that the backups lacked. After the restore, 24 of 24 jobs
completed with those answers, though other steps had been appended in their place.

**Cause.** An executor's claim held only the job's nonce and its count of steps, so the leader left the job with an
executor that knew records which the log had lost.

**Fix.** A claim lists a fingerprint of each output and append that it builds on, and is dropped unless the log
holds them all. Each hand-out has a number, so an output that crosses that drop is ignored.

**Test.** `test_nothing_is_built_on_a_step_that_a_restore_has_lost` in `tests/leader/test_late_messages.py`, and
`test_a_runner_that_outlives_a_restore_commits_nothing_from_before_it` in
`tests/contract/operations/test_jobs_beside_trouble.py`.

**Cost.** Up to 9 bytes a record in each claim, and a checksum of each append at a change of leader. The peer
protocol changed.

**Options.** The design had executors forget their jobs when the log's epoch changes. Fingerprints do not depend on
a restore's being vouched for, and keep the running steps of jobs that lost nothing. They were not enough alone: an
old attempt can end between the claim and the drop, which is why hand-outs are numbered.
