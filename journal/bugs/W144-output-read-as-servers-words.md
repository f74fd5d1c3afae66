# W144: a model's output, quoted in an error, took away later system messages

**Found by** the independent tester of costly inputs (a model).

**How it showed.** llama.cpp quoted a malformed call that held "Invalid role". The tenant's later chats had their system text merged into the user's. A quoted limit failed a job as too long.

**Cause.** Only echoes of the request were cut from an error before it was read.

**Fix.** The wording also ends where a server says that it could not parse the output, or where a model's markers begin.

**Test.** `tests/backends/test_odd_replies.py`.

**Cost.** None. A server that quotes plain output with no such sign is still believed.
