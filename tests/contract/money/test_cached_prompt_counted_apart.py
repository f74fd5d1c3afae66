"""Cached tokens get no discount (docs/paid-models.md), even if a gateway counts them apart."""

import time

import pytest
from support.model_servers import PAID, answer, chats, model, price, provider
from support.site import ACME, Site

from keelhaul.config.schema import Tenant

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

TOKENS, BUDGET = 10_000, 0.5
TEXT = "word " * TOKENS
APART = {"prompt_tokens": 10, "completion_tokens": 4, "total_tokens": 14}
USAGES = {
    "read": APART | {"cache_read_input_tokens": TOKENS},
    "written": APART | {"cache_creation_input_tokens": TOKENS},
    "placeholder": APART,
    "details": APART | {"prompt_tokens_details": {"cached_tokens": TOKENS}},
}
WITHIN = {"prompt_tokens": TOKENS + 10, "completion_tokens": 4, "cache_read_input_tokens": TOKENS}


def check_budget(folder, usage):
    with Site(folder) as site:
        server = provider(site, lambda _: answer("hosted", "The answer is 4.", usage=usage))
        site.form(["n1"], models=(model("hosted", server, **PAID | {"budget_per_day": BUDGET}),))
        for _ in range(60):
            if site.run_job(TEXT, max_tokens=50, job={"timeout_s": 3})["status"] != "completed":
                break
        bill, spent = len(chats(server)) * price(TOKENS + 10, 4), site.spent("hosted")
    assert 0 < bill <= BUDGET, f"the bill is {bill:.2f} of {BUDGET}, and `spent` is {spent}"


@pytest.mark.parametrize("form", USAGES)
def test_a_prompt_that_is_counted_apart_is_paid_for(tmp_path, form):
    check_budget(tmp_path, USAGES[form])


def test_it_counts_toward_a_quota(tmp_path):
    with Site(tmp_path) as site:
        server = provider(site, lambda _: answer("m", "The answer is 4.", usage=USAGES["read"]))
        tenants = (Tenant("acme", tokens_per_minute=5000),)
        site.form(["n1"], models=(model("m", server, context_tokens=128_000),), tenants=tenants)
        site.run_jobs(10, TEXT, key=ACME)
        time.sleep(7)
        assert site.send("Hello", ACME)[0] == 429


@pytest.mark.control
def test_control_the_cached_tokens_are_in_prompt_tokens(tmp_path):
    check_budget(tmp_path, WITHIN)
