"""`tokens_per_minute` covers the tokens of "all its attempts" (docs/configuration.md)."""

import time

import pytest
from support.model_servers import PAID, answer, chats, model, provider
from support.site import ACME, Site

from keelhaul.config.schema import Tenant

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

LIMIT = 4000
# A provider that hides its reasoning has spent the step's whole `max_tokens` on it.
USAGE = {"prompt_tokens": 20, "completion_tokens": LIMIT}
USAGE |= {"completion_tokens_details": {"reasoning_tokens": LIMIT - 2}}


def check(folder, text, **step):
    with Site(folder) as site:
        server = provider(site, lambda _: answer("hosted", text, finish="length", usage=USAGE))
        tenants = (Tenant("acme", tokens_per_minute=5000),)
        site.form(["n1"], models=(model("hosted", server, **PAID),), tenants=tenants)
        site.run_jobs(8, key=ACME, max_tokens=LIMIT, job={"timeout_s": 5}, **step)
        used, spent = len(chats(server)) * (20 + LIMIT), site.spent("hosted")
        time.sleep(6)
        status = site.send("Hello", ACME)[0]
    assert status == 429, f"{status} after {used} of 5000 tokens, which cost {spent}"


def test_an_attempt_that_was_all_hidden_reasoning_counts(tmp_path):
    check(tmp_path, "")


def test_an_attempt_whose_json_was_cut_counts(tmp_path):
    check(tmp_path, '{"a":', response_format={"type": "json_object"})


@pytest.mark.control
def test_control_the_attempt_has_a_word_of_answer(tmp_path):
    check(tmp_path, "The")
