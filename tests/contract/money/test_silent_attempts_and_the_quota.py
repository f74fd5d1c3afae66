"""A model may reason unseen, so an attempt with no text counts unless it was turned away."""

import time

import pytest
from support.model_servers import PAID, chats, model, refusal
from support.scripted_server import DONE, HANG, HEAD, RESET, answering, delta, finish, streamed
from support.site import ACME, Site

from keelhaul.config.schema import Tenant

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def is_refused_in_time(folder, script, words):
    with Site(folder) as site:
        server = site.add_server(lambda body: script)
        tenants = (Tenant("acme", tokens_per_minute=5000),)
        site.form(["n1"], models=(model("m", server, **PAID),), tenants=tenants)
        time.sleep(2)
        for _ in range(8):
            job = site.run_job("word " * words, key=ACME, job={"timeout_s": 3}, max_tokens=4000)
            if job["error"]["code"] == "quota_exceeded":
                return True
            time.sleep(1.5)
        assert chats(server)
        return False


def test_an_output_that_is_cut_before_any_text_counts_in_full(tmp_path):
    assert is_refused_in_time(tmp_path, streamed(delta(""), finish("length"), DONE), 1)


@pytest.mark.parametrize("script", [[HEAD, HANG], [HANG]], ids=["after-its-head", "at-once"])
def test_the_prompt_of_a_request_that_stays_silent_counts(tmp_path, script):
    assert is_refused_in_time(tmp_path, script, 5000)


@pytest.mark.parametrize(
    "script", [refusal(502, "Bad Gateway"), [RESET], [HANG]], ids=["502", "reset", "hang"]
)
def test_retries_in_a_short_outage_add_nothing_to_the_count(tmp_path, script):
    """The four jobs need half of the quota."""
    back_at = 0.0

    def server(body):
        return script if time.monotonic() < back_at else answering("An answer.")

    with Site(tmp_path) as site:
        servers = [site.add_server(server) for _ in range(4)]
        tenants = (Tenant("acme", tokens_per_minute=20_000),)
        site.form(["n1"], models=(model("m", *servers),), tenants=tenants)
        time.sleep(2)
        back_at = time.monotonic() + 5
        site.run_jobs(4, "word " * 2000, key=ACME)
        assert sum(len(chats(each)) for each in servers) >= 8
        time.sleep(5)
        assert site.run_job(key=ACME)["status"] == "completed"


@pytest.mark.control
def test_control_a_request_that_is_turned_away_counts_for_nothing(tmp_path):
    assert not is_refused_in_time(tmp_path, refusal(400, "No."), 5000)
