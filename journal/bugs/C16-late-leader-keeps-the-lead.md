# C16: a leader on a lagging link kept the lead

**Found by** the independent testers of replication and of late messages (models).

**How it showed.** Two sound nodes accepted 0 of 300 jobs.

**Cause.** Any newer echo counted as an answer, however old.

**Fix.** An echo of a stamp over 5 s old is silence. A leader does not hand over for a peer that is late but moving,
since the load would follow the lead.

**Test.** `test_a_leader_whose_links_lag_gives_way` in `tests/contract/consensus/test_slow_machines.py`, and the simulator's
ending `one_machine_runs_late`.

**Cost.** A majority whose every round trip takes over 5 s now stops. It could answer no request in time before.
