# J73: the weights of some words drift without end

**Open. Found by** a developer (a model), in runs of 35,000 jobs with scores.

**How it showed.** One topic gave a model a margin of 12 to 18, where the true one is under 1. That happened in three of seven worlds.
In runs of 190,000 to 370,000 jobs, margins reached 24 to 84 in five of eight worlds, and misses rose in all five: in one from 5.5% to 15%, and in another from 22% to 39%.

**Cause.** `Regression._credit` takes the mean error from every job's lesson, also from a job that showed nothing. There is a second cause, which was not found.

**Why it stays open.** Repairing the first cause only delays the drift, and two worlds then end with far more misses than without the repair. [The entry](../drifting-words.md) has the figures and a patch.

**Test.** `test_jobs_that_show_nothing_do_not_move_their_words` is expected to fail. It covers only the first cause.
