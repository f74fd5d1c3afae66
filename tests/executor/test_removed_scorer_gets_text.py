"""A scoring service gets no text once `apply` has ruled it out."""

import json
import time

import pytest
from support.machines import unique_answer
from support.model_servers import chats, model
from support.scripted_server import reply
from support.site import ACME, Site, bearer
from support.waiting import within

from keelhaul.config.schema import Tenant

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def run(tmp_path, change, *, is_running):
    with Site(tmp_path, answer=unique_answer) as m:
        server, other = m.add_server(), model("other", m.add_server())
        scorer = m.serve(lambda request: reply(200, {"score": 0.9}))
        scored = model("small", server, quality="url", quality_url=scorer.url)
        m.form(["n1"], models=(scored, other))
        new = {
            "scorer": {"models": (model("small", server), other)},
            "tenant": {"models": (scored, other), "tenants": (Tenant("acme", models=("other",)),)},
        }[change]
        if not is_running:
            m.change(**new)
        step = {"models": ["small"]} if is_running else {}
        _, job = m.send("SECRET Take 10 s.", ACME, step=step)
        if is_running:
            assert within(5, lambda: chats(server, "SECRET"))
            m.change(**new)
        time.sleep(6)
        assert not scorer.requests
        ended = m.call("n1", f"/v1/jobs/{job['id']}?wait=12", headers=bearer(ACME))[1]
        assert ended["status"] == "completed"
        got = [each for each in scorer.requests if "SECRET" in json.dumps(each.body)]
        assert not got, "the scorer got the text over 6 s after the change"


@pytest.mark.parametrize("change", ["scorer", "tenant"])
def test_a_scorer_that_was_ruled_out_gets_no_text(tmp_path, change):
    run(tmp_path, change, is_running=True)


@pytest.mark.parametrize("change", ["scorer", "tenant"])
def test_control_the_step_starts_after_the_change(tmp_path, change):
    run(tmp_path, change, is_running=False)
