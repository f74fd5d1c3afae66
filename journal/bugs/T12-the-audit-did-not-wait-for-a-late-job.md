# T12: the audit of a story run did not wait for a job that was submitted late

**Found by** a tester (a model). Only the checker was at fault.

**How it showed.** `jobs_end` said that a job never ended, though it was merely still running.

**Cause.** A run waited until no job was unfinished, and then gave its stories 6 s more. A story that deleted its job in those seconds could reuse the key for a new one,
which nothing waited for. The same went for a late repeat of a submit whose job had expired or been erased.

| version | a job of 15 s, submitted just after the wait |
| --- | --- |
| Before | Reported as never ended |
| The story follows its new job ([patch](T12-follow-the-successor.patch)) | The same, since the story is cancelled after those 6 s |
| The run waits for unfinished jobs again, once its stories are over | Completed |

**Fix.** The last of those. Both waits share the one limit of 120 s, so a stuck job has no more time than it had.

**Test.** `tests/chaos/test_end_of_a_story_run.py`, which forces that order on a real node.

**Cost.** About a second a run.
