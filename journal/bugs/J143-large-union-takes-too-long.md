# J143: sound calls with a large union took too long to check

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** A loose tool took a list of 100 tagged kinds. A valid call with 400 items got 502, "took too long to check against the schema". It was a regression of [W208](W208-required-in-a-union.md)'s fix.

**Cause.** Every branch was read again for every item.

**Fix.** A union is read once, into an index from a member's value to the branches that list it. Where there are no tags, the branches that have the value's member names are tried first. A union's verdict on a value is kept, so a recursive union no longer takes exponential time.

**Test.** `test_a_long_batch_of_many_kinds_is_checked_in_time` in `tests/backends/test_unions_and_nullable.py`.
