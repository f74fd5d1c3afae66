# J94: the Agents SDK failed on servers that number each reply's calls anew

**Found by** the independent tester of costly inputs (a model).

**How it showed.** Its second call had the id of its first.

**Cause.** Ids were compared only within one reply.

**Fix.** An id that is in the job's messages is replaced too.

**Test.** `tests/jobs/test_tool_results.py`.

**Cost.** None.
