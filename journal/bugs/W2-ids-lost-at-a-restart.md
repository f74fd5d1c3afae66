# W2: a swapped model's answers were accepted after a restart

**Found by** a reading of the project's own notes (by a model).

**How it showed.** One server of three was rightly refused until a rolling restart.

**Cause.** Each router kept the servers' ids in its own memory.

**Fix.** The table belongs to the process, and all its routers use it. Copies merge in any order: between leaders
and executors, which get it before any slot, and between a node's workers. Nodes save it with the router's
learning, within a second of a change. A reload raises a count in the table, after which each server's next id is
taken, as the contract says.

**Test.** `test_through_restarts_and_crashes_until_a_reload` and `test_after_a_restore` in
`tests/contract/operations/test_swapped_model.py`.

**Cost.** The table is sent whole at each attach, and the `learned` file is written when an id changes. If every
node dies within about a quarter of a second of a server's very first reply, that id is lost.

**Options.** A record in the log would close that gap, but partitions share no log, and a server moves between
them. A table that merges needs no leader and no new record.
