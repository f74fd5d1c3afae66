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

**The second fix.** A review found that every output which ended during a stop went without its judge's grade, since the judge's slots had moved too.
An executor that loses its slots, or is paused for its stop, now keeps one of the judge's while a running step may need it (`KeptSlot`).
It reports that slot as an overstay, which leaders of 0.6.0 know too. So the next holder leaves it alone, and no server gets more than its `slots`.
That holder has one slot fewer until the last such step ends, and the last grades are made one at a time.

**The third fix.** A tester (a model) found 8 of 8 outputs ungraded in a stop, beside an idle kept slot. A router with no open slot expected to wait one of the judge's whole steps, and so gave the grade up if the job had less than twice that to spare. It now counts the grades ahead, and a step only if one still fills the kept slot.

**The fourth fix.** Two cases were left. An executor with only one of the judge's slots keeps none, since the next holder could then not use that model. And a stop can [run out of time](B180-a-stop-lost-outputs-that-queued-for-a-grade.md) for its grades.
Such an output now moves with its job, as a [stem](../planned-stops.md) that is already finished (`ungraded.py`). The next router takes it as its own first attempt, and asks its judge. No server writes it again, so this also works where servers cannot continue a text.
With one judge's slot, on real processes, the test of eight outputs failed every time before, and now all are graded.

| Other option | Why not |
|---|---|
| Send the text as an ordinary stem, for a server to finish | The server would read the prompt again and might add to the text. On one that cannot continue, the step would be redone. |
| Move every output, and delete the kept slot | A lone node has nobody to move to, and the next executor may hold none of the judge's slots. |

**What remains.**

- A chat that is not live must end within its node's stop, which [the 30 s bound](B109-stop-breaks-a-workflows-chat.md) limits. If a grade and a second attempt would not fit, its output is committed ungraded. Moving it would turn an answer that is probably right into a certain 504.
- An output is not moved if no other executor exists, if it was paid for, or if its job is due within 2 s. A move is not stored, so a lost leader would make the step run, and be paid for, again.
- An executor that is not stopping waits for its judge as usual, so a chat at a stopping node breaks if its step and that wait together outlast `drain_s`. So does a chat whose draft is poor and cannot be made again in time. With the SDK adapter it goes on at another node.

**A wrong lead.** The scripted test first failed with the fix. Its successor joined after the scores were learned, and that leader tells a newcomer nothing.

**The tests** are `tests/executor/test_stop_commits_a_poor_draft.py`, `tests/executor/test_outputs_move_to_their_judge.py`, `tests/routing/quality_signals/test_last_grades.py` and `tests/executor/test_stop_drops_an_output_held_for_a_judge.py`. The two expected failures among them are the chats that break.
