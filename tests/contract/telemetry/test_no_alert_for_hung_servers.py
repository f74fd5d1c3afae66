"""A page is raised when "over 10% [of jobs] were late", and for servers whose "latest requests all
failed". "A `page` is costing jobs or safety now." (docs/operations.md)

Every server's engine hangs: it still lists its models, but answers no chat.
"""

import time

import pytest
from support.machines import job, machines_in, unique_answer
from support.monitoring import alerts, status, traffic
from support.scripted_server import HANG, reply

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def check(folder, broken_script):
    is_broken = []

    def answer(body):
        return broken_script if is_broken else unique_answer(body)

    with machines_in(folder, 1, pool={"only": (20, {})}, answer=answer) as m:
        with traffic(m, 0.5, lambda: job("Take 1 s.", deadline_s=10)):
            time.sleep(20)
            assert alerts(m, "n1") == []
            is_broken.append(True)
            seen = set()
            for _ in range(60):
                time.sleep(2)
                if seen := seen | set(alerts(m, "n1")):
                    break
            shown = status(m, "n1")
        stuck = m.call("n1", "/v1/jobs?status=accepted&limit=1000")[1]["jobs"]
        late = sum(m.call("n1", f"/v1/jobs/{each['id']}/timing")[1]["late_s"] > 0 for each in stuck)
        assert seen, (
            f"no job has completed for two minutes, and {late} of the {len(stuck)} accepted since "
            "are past their deadline, but there was no alert at any time. The servers are "
            f"{ {each['state'] for each in shown['servers']} }"
        )
        return seen


def test_an_alert_is_raised_when_every_server_hangs(tmp_path):
    assert ("jobs_late", "page") in check(tmp_path, [HANG])


def test_control_when_every_server_answers_503(tmp_path):
    check(tmp_path, reply(503, {"error": {"message": "The engine is dead."}}))
