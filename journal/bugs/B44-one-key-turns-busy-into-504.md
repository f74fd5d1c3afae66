# B44: callers of one key got 504 in place of `busy`

**Found by** the tester who checked the promises on the fixed code (a model).

**How it showed.** Under overload, with a runner and round trips of 80 ms, 120 to 134 of 200 callers with one key
got 504. No job was lost or doubled. 0.4.0 does the same.

**Cause.** The leader holds the key's turn while an executor judges the job, and each waiting caller then made its
own offer.

**Fix.** A refusal also stands for those who were waiting when it came. Each still looks for the key's job in its
own turn, and confirms the lead, so none denies a job that exists. Bodies are not compared, since traces and trials
make them differ, and a key can have only one job. A background job is judged by itself.

**Test.** `tests/contract/operations/test_one_key_under_overload.py`, and
`test_a_refusal_answers_all_who_waited_with_its_key_and_no_later_caller`, which failed before the fix.

**Cost.** A caller with another body under the same key may get a refusal that its own job would not have.
