# J73: the weights of some words drift without end

**Open. Found by** a developer (a model), in runs of 35,000 jobs with scores.

**How it showed.** One topic gave a model a margin of 12 to 18, where the true one is under 1. That happened in three of seven worlds.

**Cause.** `Regression._credit` takes the mean error from every job's lesson, also from a job that showed nothing.

**Why it stays open.** No repair saved misses beyond its error, each cost time, and the best fails a test of the tenants' separation. [The entry](../drifting-words.md) has the figures and a patch.

**Test.** `test_jobs_that_show_nothing_do_not_move_their_words` is expected to fail.
