# L56: a timer gave up jobs that could not be read

**Found by** a tester of stored data (a model), by reading. A later tester (a model) showed the whole of it on real nodes.

**How it showed.** At first, a read error of a moment sent 29 sound jobs to a new node as lost, because its page took over the wait of the
bad row before it. That was mended in 0.5.0. But a read error on one job that lasted 24 s, through a move from n1 to n2, still ended in
"Done", and only the removed disk had that job.

**Cause.** An error that had lasted 10 s was taken to be permanent. No wait can show that.

**Fix.** The timer is gone. A change that only adds nodes sends an unreadable job as lost at once, which costs nothing, since the disk that has it stays and the
others keep asking for it. While a change removes a node, no page with such a job is sent or audited. The change ends once the job reads
or is deleted, and the log names the job.

**Test.** `test_no_change_that_removes_a_node_passes_an_unreadable_job` in `tests/contract/disk/test_damaged_jobs.py`, which fails on 0.5.0.

**Cost.** An operator must delete a job that is damaged on every node before any node can be removed. A growth beside a bad range no longer waits 10 s.

**Wrong guess.** Two earlier fixes (C55, C69) tuned how the wait was shared between rows, and each left a window.
