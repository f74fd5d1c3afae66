# W242: on slow disks and links, a session can end one call early

**Closed in 0.8.0,** where [a session follows from one log](../sessions-from-one-log.md). The rest of this page is about the mechanism that was removed, and so were the tests that it names.

**Found by** the independent check of the promises, on 613a5e3f, and by its author (a model) on an earlier commit.

**How it shows.** In a run with slow disks, lagging links and changes of leader, two sessions whose calls came one by one got a new deadline after 255 calls, not 256. The six other runs of that check showed none.

**Cause.** Not traced. It may be [W239](W239-a-report-counted-twice.md), if a report that is sent again reaches a new leader.

**Test.** It has none of its own.
