# B181: a planned stop broke chats whose drafts were sound

**Found by** the independent tester of [B180](B180-a-stop-lost-outputs-that-queued-for-a-grade.md)'s fix (a model). No release has it.

**How it showed.** 24 chats of 6 s ran at a node that stopped with a `drain_s` of 10. Their servers scored every output 0.9 or more, yet 9 got 504.

**Cause.** Since [W215](W215-a-planned-stop-committed-poor-drafts.md), a draft that the policy doubts starts again on another machine. That asked whether the job's time-out allowed it, but not whether the chat's node would still be there.

**Fix.** A stopping process commits a chat's draft unless its score is under 0.5. Neither of the finder's two cases then had a 504, in three runs each.

| Other option | Why not |
|---|---|
| Commit it only if two more attempts would not fit in the stop | Tried. The finder then showed 4 to 7 of 24 short chats breaking, since all that started again queued for four slots. |
| Commit it whatever its score | A stop would again cost a right answer. A broken chat can be asked for again, and with a key it gets the better output. |
| Commit it if the router takes it for more likely right than wrong | Tried. With no labels the router doubted many sound drafts, and 8 to 10 chats still broke in two runs of three. |

**What remains,** under W215. A chat whose draft scores under 0.5 breaks if the stop has no time for its step again. A router that is not itself stopping does not know of the stop at a chat's node.

**Tests.** The last three of `tests/executor/test_stop_commits_a_poor_draft.py`.
