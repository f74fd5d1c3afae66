# W215: a planned stop committed drafts that were known to be poor

**Found by** the tester who played the operator on call. 0.6.0 has it too.

**How it showed.** SIGTERM reached an executor while drafts with scores under 0.1 waited for a second attempt. Of 60 jobs, 12 completed with the wrong draft, and without the stop none did.

**The cause.** A router with no slots found no model for a second attempt, and took that for a decision to make none. B110 then did the same on purpose for attempts that were queued. Any move of slots had this effect.

**The fix.** A router with no slots asks its policy about the models whose slots are elsewhere, as if those were free. If it wants another attempt, the draft is not committed.
`Router.settle_held` clears `Task.has_output` for it, so the job moves and the step starts again. If no executor can take the job, it waits for the restart.
The draft is still committed if the step and the job's rest would not fit in 80% of the time-out.

| Other option | Why not |
|---|---|
| Move every draft with which the policy is not content | That is only a cheap first test, so more good drafts would be redone. |
| Send the draft along with the job | It needs a new message, and so would not help in an upgrade from 0.6.0. |

**The cost.** Such a step's first attempt is made twice, even if it was right and the policy only doubted it. The job may miss its deadline for that.

**What remains,** from the code: an output that still needs a judge when the slots move is committed without a grade, as it is when a judge is slow.

**A wrong lead.** The scripted test first failed with the fix. Its successor joined after the scores were learned, and that leader tells a newcomer nothing.

**The test** is `tests/executor/test_stop_commits_a_poor_draft.py`.
