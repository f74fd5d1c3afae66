# W241: a session loses its deadline if an unheard call's job is deleted

**Closed in 0.8.0,** where [a session follows from one log](../sessions-from-one-log.md). The rest of this page is about the mechanism that was removed, and so were the tests that it names.

**Found by** the independent tester of [W240](W240-an-unheard-refusal-keeps-a-session-alive.md)'s fix (a model). That fix did not cause it.

**How it shows.** A runner was killed between a second call's commit and its report, and that call's job was then deleted. Under 5 minutes after that job ended, 14 of 30 calls got a new deadline. It also takes a restart of the home, or that the unheard call was the one that gave the deadline. No session whose job was kept went wrong.

**Cause,** by reading. Only a call that offers a deadline is saved before its job is made, so a new leader has no key to ask about. A saved offer is settled by a list of jobs, which lacks deleted ones.

**Why it is open.** No fix was tried. It was found after the release's last change to the source, and most fixes of sessions have needed a second one. The offer could be settled by asking whether its key made a job. The other form needs every call saved, or a deletion that tells the session.

**Test.** `test_so_does_one_that_gave_the_deadline_or_came_before_a_fail_over` has both forms as expected failures, beside the cases with no deletion.
