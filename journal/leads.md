# Leads that nobody has followed

Independent testers (models) saw these once, or only read them in the code, while they tested the fixes of 0.5.0. None has a test yet.
Some were read before the last fixes, and may be gone. Those that could lose data come first. Paths are under `src/keelhaul/`.

## Stored data

- `repartition` removes the old worker folders together with their `log.unread` and `archive.damaged-*`, which may be the only copies.
- `keep_what_is_left` reads the largest damaged copy first, and takes one whose `state` page is unreadable to hold the whole gap. If that copy is
  the older one, newer jobs could be given up.
- `put_back` reopens a partition without asking whether the node can recover again, which could stop a bare majority. `Leftovers` may also be
  removing the copy that it renames.
- `is_only_copy` holds only for the start that has `--vouch`. After the next start in a cluster, the damaged files go at once.
- One flipped bit in the root page of `rows` made a lone node's `--vouch` give up all 180 jobs, though the `.rows` files were whole.
- `backup` exits 0 without a word on a node that holds jobs which no node can read. Feedback on such a job gets 204, and one that is later
  recovered is missing from that node's report.
- A backup of a running node of an earlier release keeps the text of a job that was deleted meanwhile. One that overlapped a change of leader may
  hold an uncommitted tail.
- With a reserve of 7.5 MiB, jobs still filled a follower's disk beside a dead node (C36). With 60 MiB they did not.
- The upgrade from 0.3.0 is one transaction, and took 2.9 s for 27,000 jobs on a loaded machine. A day at 30,000 jobs a minute would take over an hour.
- A shrink may wait for ever if the kept node has a job that nobody can read and another voter is dead. So may a change whose learner has no room.
- With apsw 3.53, a start with two partitions often hung. The cause was not found, and 3.55 is now required.

## Histories

- `PartitionPeers.identify` checks a peer's id but not its name, and ids are given out again after a restore.
- Runners are not checked for their history, so one can work for both sides of a fork.
- A node that knows of no commit past a wrong vouch can follow it. One on a backup or an empty disk that hears only abandoned machines cannot judge them.
- A lone node that crashes while its learner is dead waits for `--vouch`.

## Answers

- A server that repeats a whole tool call with no id, or sends `{}` and then the arguments, now gives two calls.
- With no opening tag, `It is 5" long.</think>The rod is 5" long.` is committed whole. A closing tag in a fence that ends in mid-line cuts the answer.
- Reasoning that a step's `stop` ended is still committed if the server does not name the stop string.
- If `context_tokens` is below a server's real context, a whole answer that ends past it fails.
- In a small context, a live chat's first request is too large by design, and spends one of its attempts.
- A keyed chat that is first sent unstreamed and then repeated live can end in `stream_superseded`.
- `DELETE /v1/tags/%ff` erases the tag that is those three characters. nginx answers 400 for a tag with a NUL or a leading `../../../`.
- llama.cpp answers 500 to a malformed tool or to some patterns, so the job fails `attempts_exhausted` and not `rejected`.

## Routing and waiting

- Appends are never put to the router's admission, so an overload that is made of them is never refused.
- A normal job that changes executor forgets which limits and models it has tried, and could spend its attempts on them again.
- A paused executor starts its queue on lost slots as it wakes. `throttled` and `degraded` are forgotten when slots move.
- A runner whose file lacks an `extra_sampling` option, or has an old `api_key`, keeps its slots.
- On a 10 Mbit/s link to a runner, 200 large background jobs made 250 to 270 requests.
- Labels still change for every tenant how far scores are trusted.
- A runner asks each node only once for a wait, which may give 503 at the end of a rolling restart.
- In one flood, a trial with a 20% share took 33% of the accepted jobs.
- With 16 partitions on distant nodes, a reader of the feed does not catch up while the load lasts.
- A stopping node can hold a late request for 3 s, and then close it with no reply. A node that has logged its removal still advises `--vouch`.
- A long full collection may cause an election. A 504 was seen at a runner as a `reconfigure` ended. aiohttp logs an `InvalidStateError` when all nodes stop.

## Not yet tried by a tester

The fixes of W11, S6, S10, C21, J2, J11 to J14, L17, C9, B7 and B9, and those that answered the last testers: L32, L33, W62, C34 to C36, C38, C39, C41, J23 to J25 and S41.
Also the peer protocol over TLS, and a disk that hangs in a change's joint stage.
