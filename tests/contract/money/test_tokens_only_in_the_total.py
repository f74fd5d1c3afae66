""" "Reasoning that a server leaves out of `completion_tokens` is added to it, for usage, quotas and
prices" (docs/model-servers.md). Some providers show it only in `total_tokens`.
"""

import time

import pytest
from support.model_servers import answer, model, provider
from support.site import ACME, Site

from keelhaul.config.schema import Tenant

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

USAGE = {"prompt_tokens": 20, "completion_tokens": 4, "total_tokens": 3024}


def total_and_status(folder, usage):
    with Site(folder) as site:
        server = provider(site, lambda _: answer("m", "The answer is 4.", usage=usage))
        tenants = (Tenant("acme", tokens_per_minute=5000),)
        site.form(["n1"], models=(model("m", server),), tenants=tenants)
        site.run_jobs(30, key=ACME)
        time.sleep(7)
        return site.chat("m")[1]["usage"]["total_tokens"], site.send("Hello", ACME)[0]


def test_they_count_for_usage_and_the_quota(tmp_path):
    assert total_and_status(tmp_path, USAGE) == (3024, 429)


@pytest.mark.control
def test_control_they_are_named_as_reasoning(tmp_path):
    named = USAGE | {"completion_tokens_details": {"reasoning_tokens": 3000}}
    assert total_and_status(tmp_path, named) == (3024, 429)
