# J8: two restarts of a server made innocent steps run one at a time

**Found by** the first independent review of routing (a model).

**How it showed.** 10 of 16 timed out.

**Cause.** A step that had met two crashes was kept from other suspects for good.

**Fix.** It is no suspect once its request is past the point of those crashes, or after 30 s or four times its age
then. Each further crash doubles that.

**Test.** `test_steps_share_a_server_again_after_two_restarts` in `tests/routing/attempts/test_stranded_steps.py`.

**Cost.** A job that does crash servers may get more than four crashes, if it is among more suspects than can be
tried in that time.
