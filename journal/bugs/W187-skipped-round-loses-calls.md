# W187: a chat lost its tool call behind a skipped round

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** A workflow's answering step was skipped in its last round, with `use` naming itself. The chat got empty text and `stop`, though the round before had called a tool. With a later step of the loop as `use`, it got one round's text and the next round's calls.

**Cause.** The chat followed `use` from whole step to whole step, and never looked at rounds.

**Fix.** It follows `use` round by round, by the rule that gave the step its text.

**Test.** `tests/api/test_skipped_round_loses_calls.py`.

**Cost.** None.
