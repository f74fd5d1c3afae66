# L8: one witness attested an old disk

**Found by** the first independent review of consensus (a model).

**How it showed.** A node of five stopped while it reached one peer, ran again without it, and came back on a copy
from the stop. A committed job was lost.

**Cause.** The argument, and the model, assumed that the witnesses and their node are a quorum. The code never checked
it.

**Fix.** It does now.

**Test.** The first in `tests/contract/consensus/test_real_restarts.py`, and `test_planned_restarts.py`. `spec/restarts.pml`
fails without the rule.

**Cost.** A node that stopped while cut off from a majority recovers as after a crash.
