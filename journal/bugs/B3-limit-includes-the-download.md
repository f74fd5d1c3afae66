# B3: the client's 11 s included a page's download

**Found by** a model that read the project's own journal, docs and tests.

**How it showed.** A large page on a slow link could never arrive.

**Cause.** One limit covered the answer and its body.

**Fix.** Each piece of the body renews it. A `wait` also takes no more patience than its own `timeout_s`.

**Test.** `test_a_reply_that_keeps_moving_may_take_longer_than_an_answer` in
`tests/client/test_client_calls.py`.

**Cost.** None.
