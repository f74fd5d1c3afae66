# W133: a whole answer was called cut, and its call went unchecked

**Found by** the independent tester of the connectors to model servers (a model).

**How it showed.** Ten tokens after 3,000 of reasoning came as `length` under a limit of 500.

**Cause.** Any count at or above the limit was a cut.

**Fix.** A count more than eight tokens above the limit is compared without its reasoning. See also W161.

**Test.** `tests/contract/backends/test_whole_answer_called_cut.py` and `tests/backends/test_replies_in_doubt.py`.

**Cost.** None.
