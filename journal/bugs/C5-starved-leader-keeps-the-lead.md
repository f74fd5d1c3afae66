# C5: a leader that was starved of CPU kept the lead

**Found by** a reading of the project's own journal (a model).

**How it showed.** It got 85% of jobs refused while two nodes idled.

**Cause.** Only disks and links counted against a leader.

**Fix.** A process is starved while its timers are late and it gets under a quarter of a core, which an overloaded one
never is. Heartbeats carry that share of its time, at its recent worst. A leader above 0.7 hands over if half its peers (C28)
are below 0.2.

**Test.** `test_a_sound_majority_serves_beside_a_leader_that_is_starved_of_cpu` in
`tests/contract/consensus/test_slow_machines.py`; `test_who_leads.py`.

**Cost.** The node is not given the lead again for about half a minute.

**Options.** Lateness alone would move the lead in every overload. The comparison keeps it from circling on a machine
that starves all its nodes.

**What went wrong on the way.** The first version waited for a peer to have been fit for 2 s, stretched by that peer's
lateness, on a clock that stops in stalls. To a starved node that is 30 s. The original test passed only because it
idled first; the new one got 167 of 300.
