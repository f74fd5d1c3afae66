# S6: replies that were moving were reset

**Found by** the first independent review of behaviour under stress (a model).

**How it showed.** Clients that read at 5 MB a second lost their connections.

**Cause.** The reply to a change cannot be refused, so it evicted the oldest transfer.

**Fix.** It evicts only stalled ones, and may overdraw the limit up to twice its size. Past that it becomes a
504 that names the job.

**Test.** `test_clients_that_read_steadily_get_whole_replies_to_their_changes` in
`tests/contract/operations/test_crowds_of_readers.py`.

**Cost.** Up to 256 MiB of unread replies.
