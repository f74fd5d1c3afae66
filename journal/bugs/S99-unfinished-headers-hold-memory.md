# S99: callers with no key held 935 MiB with unfinished headers

**Found by** the independent tester of admitted faults (a model).

**How it showed.** 500 connections each sent 120 lines of 8,000 bytes, with no end.

**Cause.** The total was checked only once the head had been parsed.

**Fix.** A connection counts the bytes that its parser takes without giving a request or a part of a body, and refuses the request at 42 KiB. That covers trailers too, and, since the next tester showed it, a head behind an offer to upgrade.

**Test.** `test_headers_that_never_end_are_refused_at_their_limit` in `tests/api/test_http_framing.py`.

**Cost.** The parser is called once for each 16 KiB of a large body. The count reads some of aiohttp's private fields.
