"""One tenant's bad requests take no server from others."""

import time

import pytest
from support.model_servers import PAID, answer, model, provider, refusal, said
from support.pictures import part, picture, text, url_of, user
from support.site import ACME, ZETA, Site, bearer, endings

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

CUT_PHOTO = url_of(picture("JPEG")[:-128], "jpeg")


def chat(body):
    is_damaged = "image_url" in said(body)
    return refusal(500, "Internal error") if is_damaged else answer("hosted", "Fine.")


def other_tenants_jobs(folder, **fields):
    with Site(folder) as site:
        server = provider(site, chat)
        site.form(["n1"], models=(model("hosted", server, inputs=["text", "image"], **fields),))
        job = {
            "messages": [user(text("Read it."), part(CUT_PHOTO))],
            "steps": [{"instruction": "Go."}],
        }
        for _ in range(3):
            assert site.call("n1", "/v1/jobs", job, headers=bearer(ACME))[0] == 202
        time.sleep(36)
        jobs = site.run_jobs(3, key=ZETA, job={"timeout_s": 20})
    return endings(jobs), jobs[0]["error"]


def test_three_damaged_photos_leave_a_paid_model_to_other_tenants(tmp_path):
    ended, error = other_tenants_jobs(tmp_path, **PAID)
    assert ended == {"Fine.": 3}, f"expected three answers, got {ended}: {error}"


def test_control_the_same_server_with_no_cost(tmp_path):
    assert other_tenants_jobs(tmp_path)[0] == {"Fine.": 3}
