# T26: tests that failed now and then by races of their own

**Found by** a run of the heavy tests, and a developer (a model) who repeated the newest tests on crowded cores.

| test | how often | cause | fix |
| --- | --- | --- | --- |
| C146's expected failure | 1 run | A relay's lag grows by a second each second. The test finalized at once, so the order committed in 80 ms, before the cut. | It waits for the lag. It is skipped if a stall of the test still lets the cluster finalize. |
| The two tests beside it that cut after an announcement, and `test_unreported_first_call.py` | by reading | The same. | They wait for the lag. |
| `test_a_node_that_slept_through_a_repartition_keeps_the_deadline` | 2 of 20 | It required that one of 24 calls be accepted. A woken node may refuse them all before it reaches a majority. | Each call is repeated until it is accepted, and every reply is checked. |
| W216's expected failure with a damaged part | 4 of 10 | A slow run uploaded the key's first job before the backup. Its deletion then erased it from the bucket too, so the bug could not show. | The first job is in an upload that is never erased. The case `all` does the same. |

Two more failures were the system's: [B161](B161-time-out-in-a-fail-over-names-no-cause.md) and [C198](C198-large-jobs-were-sent-too-late.md).
