# S6: a report on 100,000 tenants deposed the leader

**Found by** the first independent review of behaviour under stress (a model).

**How it showed.** One request caused an election.

**Cause.** Its rows were merged twice and built in one turn of the loop.

**Fix.** That is done 1,000 rows at a time, and a partition sums one report at a time.

**Test.** `test_a_report_on_many_tenants_causes_no_election` in `tests/contract/operations/test_crowds_of_readers.py`.

**Cost.** The reply is still encoded in one piece.
