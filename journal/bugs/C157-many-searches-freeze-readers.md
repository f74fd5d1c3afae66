# C157: many `contains` tests of a step's items froze a node

**Found by** the independent tester of clients and connectors (a model), by reading. It was then reproduced.

**How it showed.** 254 `for_each` steps each sought another text in 18 MB of items. The node was silent for 10.3 s, against 0.02 s with a short output.

**Cause.** Whether a `for_each` step has items depends on its test, so every reader of the job ran all the searches in one turn.

**Fix.** Each text is sought once in an output, and a job may seek 32 different texts in steps' items. More are refused when they are sent. Two other ways were weighed. Putting a test off until its step runs would change which commits are valid, and nodes of 0.6.0 replay the same log. One search for all texts needs an automaton of up to 8 MB of them, and overlapping matches are as slow.

**Test.** `tests/jobs/test_many_searches_freeze_readers.py`.

**Cost.** The new limit. A job that was accepted before it still runs all its searches.
