# C72: a leader behind a narrow link was replaced only after about 10 s

**Found by** the last check of the promises (a model's), in the plan `narrow-leader`. It showed again in one of four runs.

**How it showed.** Ten seconds after the leader's links fell to 60 KB/s, the sound nodes were still too far behind to read.

**Cause.** A lag counted only from the first echo that had moved on and took over 2 or 3 s. Behind such a queue that echo is itself many seconds away.

**Fix.** The age of the echo in any heartbeat counts, from 0.5 s. The probe of [C27](C27-slow-leader-keeps-the-lead.md) keeps that from moving the lead on a full network.

**Test.** `test_a_leader_is_replaced_though_long_messages_are_always_on_their_way` in `tests/consensus/test_lagging_leaders.py` now allows 8 s in place
of 12, and failed without the fix. Three runs of the plan then had no violation, with the seeds of three that had failed.

**Cost.** Followers probe under any load that queues for over 0.5 s.
