# K24: other tenants' slow schemas delayed a trivial check

**Found by** a tester (a model).

**How it showed.** A trivial check ended after 17 of 20 other tenants' slow ones.

**Cause.** Two of the eight processes were kept from long checks, but only the length of a text or schema marked a check as long.

**Fix.** Any other check is interrupted after 50 ms of CPU, and starts again as a long one. Remembering which tenants were slow would not help against a first slow check, and killing the process would cost more than the check.

**Test.** `test_many_tenants_short_but_slow_checks_do_not_hold_up_a_trivial_one`.

**Cost.** A sound check that needs over 50 ms spends that twice. A quick check may still wait for 50 ms of each other tenant's, shared among the processes, or for longer if that one is inside native code.
