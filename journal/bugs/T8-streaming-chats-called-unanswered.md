# T8: the load generator called chats that still streamed unanswered

**How it showed.** One run of `keelhaul bench cluster real` on 12 nodes reported 14 unanswered requests. The guesses were a race with keep-alive, a lost wake-up and a starved host.

**Cause.** None of those. A chat counted as acknowledged only once its whole stream had come, so one that outlasted `--drain` was unanswered, where a job would have been unfinished.

| `real --warmup 32 --measure 13`, 12 nodes, 32 cores | unanswered | requests repeated | chats cut by the end | of those, with text in their last second |
| --- | --- | --- | --- | --- |
| Before, `--drain 10` | 833, 746, 721 | 0 | not recorded | not recorded |
| After, `--drain 10` | 0 | 0 | 644 | all |
| After, `--drain 45` | 0, 0 | 0 | 123, 144 | all |

The nodes' code was the same in all six. The first run's record is gone, so that its 14 were such chats is an inference.

**Fix.** A stream's status is its acknowledgement. The report counts each unanswered request under its last error and its node, and each cut chat under how long it had been silent.

**Tests.** The two that use `cut_short`, in `tests/sim/test_load_generator.py`.
