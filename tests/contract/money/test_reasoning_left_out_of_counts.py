"""Some providers count reasoning in `total_tokens` and `reasoning_tokens`, but not in
`completion_tokens`.

- Within 5 s of reaching `tokens_per_minute`, new jobs get 429 `quota_exceeded`.
- A chat's `usage` holds the servers' counts.
- A request that ends with the server's usage counts as those tokens (docs/paid-models.md).
"""

import time

from support.model_servers import PAID, answer, chats, model, price, provider
from support.site import ACME, Site, endings

from keelhaul.config.schema import Tenant

THOUGHTS = 3000


def start(site, *tenants, is_left_out, **fields):
    usage = {
        "prompt_tokens": 20,
        "completion_tokens": 4 if is_left_out else 4 + THOUGHTS,
        "total_tokens": 24 + THOUGHTS,
        "completion_tokens_details": {"reasoning_tokens": THOUGHTS},
    }
    server = provider(site, lambda body: answer("hosted", "The answer is 4.", usage=usage))
    site.form(["n1"], models=(model("hosted", server, **PAID | fields),), tenants=tenants)
    return server


def job_past_the_quota(folder, *, is_left_out):
    with Site(folder) as site:
        start(site, Tenant("acme", tokens_per_minute=5000), is_left_out=is_left_out)
        used = endings(site.run_jobs(30, key=ACME))["The answer is 4."] * (24 + THOUGHTS)
        time.sleep(7)
        return used, endings([site.run_job(key=ACME)])


def test_reasoning_counts_toward_a_quota(tmp_path):
    used, ended = job_past_the_quota(tmp_path, is_left_out=True)
    assert "refused: quota_exceeded" in ended, f"after {used} of 5000 tokens, got {ended}"


def test_a_chats_usage_holds_the_reasoning(tmp_path):
    with Site(tmp_path) as site:
        start(site, is_left_out=True)
        usage = site.chat("hosted")[1]["usage"]
    assert usage["total_tokens"] == 24 + THOUGHTS, f"the server counted 3024, and we got {usage}"


def spent_on_ten_steps(folder, max_tokens):
    with Site(folder) as site:
        server = start(site, is_left_out=True)
        site.run_jobs(10, max_tokens=max_tokens)
        return site.spent("hosted"), len(chats(server)) * price(20, 4 + THOUGHTS)


def test_reasoning_past_max_tokens_is_priced_as_output(tmp_path):
    spent, bill = spent_on_ten_steps(tmp_path, 100)
    assert spent >= 0.99 * bill, f"expected `spent` to be the bill of {bill:.3f}, got {spent}"


def test_control_reasoning_within_max_tokens_is_priced_as_output(tmp_path):
    spent, bill = spent_on_ten_steps(tmp_path, 4000)
    assert abs(spent - bill) < 0.01 * bill


def test_control_reasoning_in_completion_tokens_counts_toward_a_quota(tmp_path):
    assert "refused: quota_exceeded" in job_past_the_quota(tmp_path, is_left_out=False)[1]
