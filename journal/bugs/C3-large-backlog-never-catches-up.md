# C3: above 512 MiB of unfinished jobs, a lagging node never caught up

**Found by** the first independent review of consensus (a model).

**How it showed.** With 600 MB of open jobs, a node that had been away never became ready, and its peers
encoded the same checkpoint again and again.

**Cause.** A checkpoint is one message, and a link with over 512 MiB unsent was closed.

**Fix.** A link queues messages itself, and seals them in pieces of 1 MiB as the socket takes them, at most 4
MiB in a turn of the loop. The limit leaves out the largest message, and up to 2 GiB of checkpoints.

**Test.** `test_a_node_catches_up_with_more_unfinished_jobs_than_a_link_may_queue` in
`tests/peers/test_peer_ports.py`. `test_only_a_backlog_of_ordinary_messages_closes_a_link` in
`tests/peers/test_sealed_links.py`.

**Cost.** A stalled peer can hold more of the sender's memory, for the 3.5 s until its link closes.

**Wrong guess.** Leaving out only the largest message, as the design did, is not enough for disk format 1. Its
partitions have a log for each founder, and so send several checkpoints at once.
