# C92: a hand-over forgot a quota's latest tokens, and one short stall could cause it

**Found by** `.ci/run` at `84ae608c`, in `test_a_quota_holds_over_the_whole_cluster_and_through_its_leaders_death`. The tester (a model) read the cause from the logs.

**How it showed.** A tenant that had used 4,000 tokens of a quota of 3,500 was not refused. The first partition's lead had moved twice in 2.3 s, unasked.

**Causes.**

1. A new leader went on from its own copy of the count, which lacked the old leader's last second or two. The manual allowed that, but it also struck planned hand-overs.
2. The leader had handed over for stolen time, 4.5 s after its start. One reading of 3 s sufficed, and its peers, whose readings were not in step with its own, reported far less.

**Fix.** A window now names how far it has those of earlier leaders. Each process keeps its last 10 s of reports, and sends again those that the new window lacks.
Stolen time is averaged over three readings. A host that steals 35% is then noticed after 6 s and not 3, and one stolen second moves nothing.

**Not built.** The leader could remember each process's last report by number, which would never count twice. Every batch would then grow with the number of processes.

**What remains.** If the lead moves again before every process has heard of the last move, a few reports count twice. That was so for 4 of 20 seeds of the first test, which asked for exact sums. [Numbered readings](../counting-tokens-once.md) have since ended that.

**Tests.** `test_each_token_counts_once_however_the_lead_moves` and `test_one_stolen_second_is_too_little_to_move_a_leader`. The test that failed is unchanged.
