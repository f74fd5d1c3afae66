# C151: `skip_if` tests of long numbers froze two nodes of three

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** 254 steps compared a member of 240 numbers, each of 4,300 digits. Nodes were silent for 6 to 11 s, and each read of the job took as long.

**Cause.** S96's guard counts only commas and brackets, so each step parsed the member, at 23 ms each.

**Fix.** A large member is parsed once for the job. Integers are read as `Decimal`, which takes linear time and compares exactly.

**Test.** `tests/contract/jobs/test_long_numbers_freeze_readers.py`.

**Cost.** A parsed member of 16 KiB or more stays in memory with its job.
