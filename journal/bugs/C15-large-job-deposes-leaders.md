# C15: one large job deposed leader after leader

**Found by** the independent tester of replication (a model).

**How it showed.** At 100 Mbit/s on seven nodes, a job of 7 MB was never accepted, and the lead moved 16 to 27 times.

**Cause.** A peer was heard only when a whole heartbeat had arrived, and entries travel inside heartbeats.

**Fix.** Bytes of an unfinished message are life. Heartbeats name the peers that are being received, which counts as
an answer and keeps a leader in office. It confirms no read.

**Test.** The first in `tests/contract/consensus/test_slow_machines.py`, and
`test_an_entry_that_takes_seconds_to_arrive_deposes_no_leader`. The simulator's storms now narrow links.

**Cost.** A leader that trickles one long message is waited for as long as bytes keep coming.

**Options.** A second connection for heartbeats was not needed.
