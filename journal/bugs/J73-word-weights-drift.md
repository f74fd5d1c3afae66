# J73: the weights of some words drifted without end

**Found by** a developer (a model), in runs of 35,000 jobs with scores.

**How it showed.** One topic gave a model a margin of 12 to 18, where the true one is under 1.
In runs of 190,000 to 370,000 jobs, margins reached 24 to 84 in five of eight worlds, and misses rose in all five: in one from 5.5% to 15%, and in another from 22% to 39%.

**Cause.** `Regression._credit` took the mean error from every job's lesson, also from a job that showed nothing. And nothing drew a weight back once it had strayed.

**Fix.** A job's part of the mean error follows what it showed. A word's evidence fades over 2,000 of its jobs, and no lesson takes a job's words further past a margin of 1. [The entry](../drifting-words.md) has each lever's figures.

**Test.** One for each lever, in `tests/routing/prediction/test_pooled_learning.py`.

**Cost.** None beyond the error in short runs. A topic whose true margin is far over 1 will be underrated.
