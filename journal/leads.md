# Leads that nobody has followed

Independent testers and the developers (all models) saw these once, or only read them in the code, while they tested the fixes of 0.5.0.
None has a test. Those that could lose data come first. Paths are under `src/keelhaul/`.

## Stored data

- With two partitions and one struck catalog on a half-full lone disk, some jobs stayed 503 until a restart (2 of 2 runs).
- `--abandon-missing-jobs` skips the check for room. `Leftovers` must open a copy's catalog before it can free a full disk.
- With the log lost too, a lone node's `--vouch` may bring back expired jobs (`loose_rows`).
- A node that joins afresh removes a `split-N` draft. That matters only if a repartition was cut short in its last renames and `identity` is lost.
- Mending gives peers 1 s, so a large damaged job may not arrive over a slow link.
- With equal disks of 60 MiB, one reached 0 KiB, and crashes then stopped the cluster. That was before the last fixes of C37 and C52.
- 2 of 66 backups in one run ended in "Aborted!". A SIGHUP from the harness may be the cause.
- A list by a rare workflow scans every row, and gives 503 after 6 s.
- With apsw 3.53, a start with two partitions often hung. The cause was not found, and 3.55 is now required.

## Histories and leaders

- In the plan `full-restart` (seed 21082), 17 chats and streams at the node with the full disk stayed open 10 s or more after their jobs. It looks like C54.
  Another seed passed before C37's last fix, which lets such a follower fall behind, so it may be a regression.
- In `narrow-leader` (21073), a sound follower was briefly too far behind to read, 10 s after the leader's link narrowed. In `starved-leader` (21081), a background job was refused for CPU 1.7 s into the leader's pauses.
- An intact disk from before a backup that hears only a stray machine for over 1 s can copy it, and must then be emptied.
- The executors of a rehearsed restore with the same secret can attach to the live leader.
- A node that has been alone for 5 s takes an epoch from any caller that it does not know as a member. A rehearsal may also mislead an empty node that waits to join.
- With 300 callers on links of 8 Mbit/s, only 215 of 4,954 submits were accepted, and 2,083 got "No majority".
- A lag that flickers counts as a relapse each time, so one spell might reach the ban of 16 minutes.
- A planned hand-over under overload can turn `busy` into 504. A planned stop beside a peer that is over 1.5 s away may go unwitnessed.
- With three nodes on one core, a stop is followed by 0 to over 100 replies of 504, before and after these fixes.
- A new node gets 2 s for its whole handshake, and a change is called off if a new node's workers take over 20 s to start.
- In one storm a removed node that had never voted waited to be added, and did not exit.

## Answers

- With no opening tag, `So 2" plus 4" gives 6"</think>It is 6" long.` is committed whole. The tag stands between two quotation marks, which the contract calls text.
- A server that gives every call one id and one index loses a call with `{}` that comes before another of the same tool.
- Follow-up tool calls may fail on hosted models that want their reasoning, or a signature of it, sent back.
- In a small context, a live chat's first request is too large by design, and spends one of its attempts.

## Routing and waiting

- A new leader waits 1 s for executors' claims, so a runner that is further away may lose its running steps at each change of leader.
- An output that takes over 2 s to cross a narrow link may detach its executor. A sole runner behind 1 Mbit/s gave one 504 in each of two runs.
- Appends are never put to the router's admission, which also does not see a long output that reaches a prompt through a skipped step.
- A model whose requests all stall and are replaced is never measured as slow. A request that `SharedSlots` holds back looks silent.
- A `Hold` that is sent while a new leader settles lacks a draining holder's requests. Background failures mark a server as taking no work.
- Old open jobs pass fresh ones after an append. Eight hurried steps can hold patient ones back from slow servers.
- Where machines have their own keys, one job's 403 may move an executor's slots for ten minutes.
- A node that lacks over a fifth of one model's servers ranks below a runner whose key is denied everywhere.
- In `sixty` (21036), three background jobs were refused for CPU, 1.5 s before the checker saw its cores full.
- `Ready.lag` multiplies by a job's steps, so a few jobs of 256 steps may pass for a lack of CPU.
- A cold model with two slots once accepted 975 jobs with deadlines of 10 s.
- On full cores, tokens stayed reserved on hung servers for 5.1 to 6.1 s. For 2 s after a cluster formed, `/v1/pool` listed a sound node as missing.

## Tried, and left as they are

- A node that knows of no commit past a wrong vouch can follow it. Its disk looks like one with an uncommitted tail after a harmless vouch.
- A shrink waits beside an unreadable job and a dead voter, and a change waits for a learner with no room. The manual says how to end each.
- A whole answer that ends past `context_tokens` fails, since a server that shifts its context gives the same reply.
- Mistral's models refuse a user's message straight after a tool's. Mending that would put words in another role, so the manual says how to avoid it.
- Not reproduced: a 504 at a runner as a `reconfigure` ends (12 changes), a backfilling node shown as down across a narrow link, and a 500 from a stored cluster.
- aiohttp's `InvalidStateError` at a stop comes after the reply is written, by reading.
- `Client.wait` with a short `timeout_s` can take 11 s for each paused node, within `patience_s`.

## Not yet tried by a tester

Only read, or not run at all: L34, L36, L40, L41, L46, L48, W82, W86, W87, W62, S42, S46, S53, S55, J35, J37, J39, C7, C34, C46, C50, C52, C55,
C58, C59 and B50. Also the last changes to the slack of a change in a flood, and to a renamed model's jobs.
