# C156: a flood of appends under 4 KiB got 504 and never `busy`

**Found by** an independent tester of the core (a model).

**How it showed.** Of 1,000 agents' appends of 3.8 KB on links of 20 Mbit/s, 42% got 504.

**Cause.** Small appends were let past the text window, so that they would not wait behind large ones, and no other limit applied.

**Fix.** They have a window of their own. Only a bare close passes none.

**Tests.** `tests/gateway/test_floods_on_links.py`.
