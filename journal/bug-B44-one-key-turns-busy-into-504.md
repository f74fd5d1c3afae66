# B44: callers of one key get 504 in place of `busy` (open)

**Found by** the tester who checked the promises on the fixed code (a model).

**How it showed.** Under overload, with a runner and round trips of 80 ms, 120 to 134 of 200 callers with one
key got 504. No job was lost or doubled. 0.4.0 does the same.

**Cause.** By reading, the leader holds the key's turn while an executor judges the job, and each waiting
caller then makes its own offer.

**Fix.** None was tried, for lack of time. One to try: give a refusal to all who already wait for that key
with the same body.

**Test.** `tests/operations/test_one_key_under_overload.py` is expected to fail.

**Cost.** None.
