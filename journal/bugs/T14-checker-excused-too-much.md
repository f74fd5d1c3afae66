# T14: the promise checker excused events that no promise excuses

**Found by** the independent tester of the record of clients' requests (a model), on 0.6.0.

**How it showed.** Every shipped plan passed. With twenty excuses taken out, the same kinds of run showed a woken leader ending
sound chats (W139), a draining node dropping a request (B108) and tenants refused within their quota (B107).

**Cause.** Most excuses asked only whether any machine had a fault at the time, and not whether that fault could explain the event.
`stream_superseded`, for one, passed under any fault anywhere, even if the text that had been sent was the output.

**Fix.** The record now says which machine sent each request, and a check excuses only faults of the machines concerned. Twenty
checks are new, for promises that had none. The added plans run nodes with their constants unpatched. The tester's patch had the new
checks in one file. They went into the files of their subjects.

**Test.** `tests/chaos/test_story_checks.py` spoils a sound record once for each check, and the check must notice.
