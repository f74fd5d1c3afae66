"""W228: a session's deadline counts from its first accepted call, and a 503 changes nothing."""

import time

import pytest
from support.machines import job, machines_in

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def first_accepted(folder, refused, wait_s):
    """The deadline that the first accepted call shows, having asked for 600 s."""
    with machines_in(folder, 3, runners=1, relays=True) as m:

        def call(at, deadline_s):
            headers = {"Keelhaul-Session": "s", "Keelhaul-Deadline": str(deadline_s)}
            return m.call(at, "/v1/jobs", job(), headers=headers)

        m.completed("r1", 2)
        for node in m.founders:
            m.way(node, "r1").hold()  # The nodes hear the runner, but it does not hear them.
        if refused:
            status, reply = call("r1", 150)
            assert (status, reply["code"]) == (503, "unavailable")
        m.mend()
        time.sleep(wait_s)
        while (answer := call("n1", 600))[0] == 503:
            pass
        assert answer[0] == 202
        assert len(m.call("n1", "/v1/jobs?session=s")[1]["jobs"]) == 1
        return answer[1]["deadline_s"]


@pytest.mark.parametrize("wait_s", [1, 10])
def test_a_refused_call_does_not_start_the_clock(tmp_path, wait_s):
    assert first_accepted(tmp_path, True, wait_s) > 599, "the clock had started"


@pytest.mark.control
def test_control_without_the_refused_call(tmp_path):
    assert first_accepted(tmp_path, False, 10) > 599
