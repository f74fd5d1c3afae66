# The upgrade to 0.8.0 stops the cluster

## The problem

Release 0.7.0 could run beside 0.6.0, and go back to it until `finalize`. For that it behaved as 0.6.0 did in settings, sessions, deletions, audits, quotas and elections, and the mixture had bred 19 bugs.
In 0.8.0 sessions, the pool and the links all change at once.

## Options

| option | verdict |
| --- | --- |
| Roll again | Every redesign would have to run beside what it replaces. A study put that at 150 lines for the pool alone, with loans off meanwhile. |
| Stop, and convert each folder offline | It would let the readers of old formats go, but the pause would grow with the archive. |
| **Stop, and read the old folders as they are** | Chosen. A lone node with 2 million jobs from 0.7.0 paused for 4.3 s with a cold cache, in one run. |

## What had to stay

- **Old logs keep their recorded protocol,** 3, 4 or 5. Committing 6 would have needed a leader first, and so a spell in the old behaviour. Instead no version below the oldest that is spoken counts, and `finalize` finds nothing to do.
- **A dialler still greets as if it spoke every earlier version.** A sole voter's snapshot from before a growth runs the old release, and learns that its disk is old only by reading a peer's greeting. Our first draft refused it before that, which would have let it serve alone.
- **Settings that were never finalized** kept `vouched_for` and removed servers among 0.6.0's list of amounts. They are moved as they are read. A node still fills in the fingerprints of queries once, from its own file.
- **Abandoned jobs move the epoch on only from format 3.** That step used to run for any older format, which now includes 4.

## A wrong guess

We meant a backup that 0.8.0 makes of an unopened folder to be a way back as well. It is not, because a backup seals the archive's open segment with the code that makes it. The old release refuses such a backup, and the runbook has the old release make it.
