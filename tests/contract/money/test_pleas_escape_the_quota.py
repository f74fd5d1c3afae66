"""A 400 that stands for a cut output is priced in full, so its tokens must count for a quota."""

import time

import pytest
from support.model_servers import PAID, answer, chats, model, refusal
from support.site import ACME, Site

from keelhaul.config.schema import Tenant

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

PLEA = (
    "Could not finish the message because max_tokens or model output limit was reached. "
    "Please try again with higher max_tokens."
)


def story(folder, script):
    with Site(folder) as site:
        server = site.add_server(lambda body: script)
        tenants = (Tenant("acme", tokens_per_minute=5000),)
        site.form(["n1"], models=(model("m", server, **PAID),), tenants=tenants)
        time.sleep(2)
        for _ in range(10):
            job = site.run_job(key=ACME, max_tokens=4000)
            time.sleep(1)
        seen = 4000 * len(chats(server)), site.spent("m"), job["error"]
        assert job["error"]["code"] == "quota_exceeded", seen


def test_the_provider_gives_an_error_in_place_of_the_cut_output(tmp_path):
    story(tmp_path, refusal(400, PLEA))


@pytest.mark.control
def test_control_it_gives_an_empty_cut_output(tmp_path):
    usage = {"prompt_tokens": 20, "completion_tokens": 4000}
    story(tmp_path, answer("m", "", finish="length", usage=usage))
