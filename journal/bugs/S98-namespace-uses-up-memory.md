# S98: one request of 1.2 MB used up a node's memory

**Found by** the independent tester of costly inputs (a model).

**How it showed.** A namespace with a name of a million characters and 5,000 tools took its node past 2,500 MiB.

**Cause.** The name was copied into each tool after the body's size was checked.

**Fix.** The size with all copies is checked before they are made. A chat's tools and options, which are copied to each step that may answer, are now limited in the same way.

**Test.** `tests/api/test_what_a_request_becomes.py`.

**Cost.** A body with a namespace is encoded once more.
