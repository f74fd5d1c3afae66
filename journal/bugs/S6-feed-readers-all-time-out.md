# S6: 700 readers of the feed all timed out

**Found by** the first independent review of behaviour under stress (a model).

**How it showed.** Hardly any got a page, and the cause given was false.

**Cause.** All rendered their pages in turns, so none finished in time.

**Fix.** Two pages are built at a time. 122 of 700 were then served, with a page taking 43 ms, and the rest
got a true 503.

**Test.** `test_a_crowd_at_the_feed_gets_pages_in_bounded_memory` in
`tests/contract/operations/test_crowds_of_readers.py`.

**Cost.** None.
