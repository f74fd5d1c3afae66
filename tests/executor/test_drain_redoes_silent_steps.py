"""With `drain_s` 3 s above the longest step, a rolling restart redoes no step."""

import pytest
from support.job_calls import accept, ended
from support.machines import machines_in
from support.model_servers import chats
from support.scripted_server import DONE, END, HEAD, delta, finish, framed
from support.waiting import within

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

LAST = framed(delta("Done.") + finish() + DONE) + END
STEADY = [item for number in range(60) for item in (framed(delta(f"w{number} ")), 0.5)]
SCRIPTS = {
    "thinks_unseen": [HEAD, 30.0, LAST],
    # On a server of one slot, a pause of 30 s ends a request even if no node stops.
    "pauses": [HEAD, framed(delta("Let me see. ")), 25.0, framed(delta("Well. ")), 5.0, LAST],
}


def check(folder, script):
    """With one slot, no rival attempt can start."""
    options = {"models": {"only": {"slots": 1}}, "cluster": Cluster(workers=1, drain_s=600)}
    with machines_in(folder, 3, answer=lambda _: script, **options) as m:
        job = accept(m, [{"instruction": "Answer."}], deadline_s=600)
        assert within(10, lambda: chats(m.servers["only"]))
        (busy,) = [node for node, load in m.loads("n1").items() if load["jobs_in_flight"]]
        door = next(node for node in m.founders if node != busy)
        assert m.children[busy].stop(90) == 0
        assert ended(m, job["id"], door, 90)["status"] == "completed"
        runs = len(chats(m.servers["only"]))
        assert runs == 1, f"a step of 30 s should run once with drain_s = 600, and ran {runs} times"


@pytest.mark.parametrize("kind", SCRIPTS)
def test_a_planned_stop_lets_a_silent_step_finish(tmp_path, kind):
    check(tmp_path, SCRIPTS[kind])


def test_control_a_step_that_streams(tmp_path):
    check(tmp_path, [HEAD, *STEADY, LAST])
