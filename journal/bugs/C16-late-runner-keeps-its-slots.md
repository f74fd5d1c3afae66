# C16: a runner on a late link kept every slot

**Found by** the independent tester of late messages (a model).

**How it showed.** With its incoming bytes 15 s late, 20 of 20 jobs timed out beside three idle nodes.

**Cause.** Any notice counted as life, however old the orders that the executor had read.

**Fix.** Invitations and a ping each second carry the leader's time, which statuses echo. An echo that is over 5 s
late counts as silence, and a late attach is invited again.

**Test.** `test_an_executor_whose_orders_are_late_loses_its_slots_until_they_are_on_time` in
`tests/leader/test_late_messages.py`.

**Cost.** A message a second for each executor. One that is 4 s late still keeps its slots. Not measured on twelve
nodes in an overload.
