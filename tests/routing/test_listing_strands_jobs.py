"""A 200 for `GET /models` within 2 s is a sign of life (docs/model-servers.md). A server that "only
ignores probes gets a test step every 10 s" (docs/routing.md, Servers).
"""

import time

import pytest
from support.model_servers import answer, chats, listing, model, provider
from support.site import Site

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def job_on(folder, models):
    with Site(folder) as site:
        server = provider(site, lambda body: answer("org/model-0", "Fine."), models)
        site.form(["n1"], models=(model("hosted", server, model="org/model-0"),))
        time.sleep(4)
        job = site.run_job(job={"timeout_s": 45})
        return job["status"], len(chats(server)), job["error"]


def catalogue(count):
    return listing(*[{"id": f"org/model-{n}", "description": "x" * 300} for n in range(count)])


def test_a_provider_with_a_catalogue_of_7_mb_runs_steps(tmp_path):
    got = job_on(tmp_path, catalogue(22_000))
    assert got[0] == "completed", f"expected an answer; status, chats sent and error: {got}"


def test_a_server_whose_list_takes_3_s_gets_a_test_step(tmp_path):
    got = job_on(tmp_path, [3.0, *catalogue(3)])
    assert got[0] == "completed", f"expected an answer; status, chats sent and error: {got}"


def test_control_a_catalogue_of_1_mb_at_once(tmp_path):
    assert job_on(tmp_path, catalogue(3000))[0] == "completed"
