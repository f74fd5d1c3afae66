# B112: in a planned stop, a server got more requests than its slots

**Found by** the tester of steps. The lender's case was the known issue K43. Both cases take two partitions.

## A slot that partitions share

**How it showed.** A server with one slot got six more requests while a stopping machine's request ran.

**The cause.** Partitions take turns at such a slot only within one process. When the slot moved, only the request's own partition knew that it was still filled.

**The fix.** An executor that holds no slots reports all of its process's requests on shared slots as overstays. If a normal job waits for them, it preempts the background ones.

**What remains,** from the code and not seen: leaders move their slots independently. If the old process is idle, and gets a step in the moment between two leaders' moves, that one step may overlap another. In 72 planned restarts under steady load, with 1, 2 or 8 slots and 2 to 4 partitions, no server had more requests than its slots.

## A slot that was lent

**How it showed.** A server with 16 slots ran more than 16 requests after the lender's leader stopped.

**The cause.** Loans are not stored, and the new leader handed out lent slots before the borrower's next plea told it of them.

**The fix.** A new leader counts as occupied every slot that none of its executors was free to use. That ends when each other partition has sent a plea, or has answered the leader's own first plea with `owes_nothing`, or after 3 s.
A fixed wait of 1 s was considered. It is too short if the borrower changes its leader at the same time, and longer than needed otherwise.

**The cost.** With several partitions, the slots of a holder that died with its leader stand idle until the next round of pleas, which begins within 0.5 s. With three nodes and two partitions, a step restarted 0.23 to 0.59 s after such a kill, where it had taken 0.03 to 0.04 s (nine runs each, in alternate sets of three).
By the code, they wait the whole 3 s if another partition has no leader, and before `finalize`.

## Tests

`tests/executor/test_stop_uses_a_slot_twice.py` and `tests/executor/test_leaders_stop_overfills.py`. `tests/leader/test_lending.py` no longer allows a lender's new leader to overfill a server.
