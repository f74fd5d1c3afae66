# S93: an erased job stayed in the copy of a damaged log

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** It was there 160 s after its tag was erased.

**Cause.** Such a copy goes when an older job is erased from a segment. A job that ended and was deleted within one batch never reached one.

**Fix.** Those count too, as do jobs that are erased from an old catalog's files.

**Test.** `tests/contract/recover/test_erased_text_after_recover.py`.
