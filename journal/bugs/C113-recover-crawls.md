# C113: `recover` all but hung on a cut file

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** 6,000 small jobs took 65 s and made 694 segments.

**Cause.** The empty range before each damaged row became a segment, and each look at one row fetched the addresses of 2,048.

**Fix.** An empty range between damaged rows is left out, and such a look fetches two addresses. The first change alone left one segment, but still took over 30 s.

**Tests.** `tests/contract/recover/test_recover_crawls.py`.
