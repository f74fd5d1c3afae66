"""One tenant cannot take a paid model from the others by spending its whole budget."""

import time

from support.model_servers import PAID
from support.site import ACME, ZETA, Site

# A job costs 0.0018, so this pays for about ten.
MODELS = {"hosted": PAID | {"budget_per_day": 0.02}}
SPENT = "Too little is left of the budget"


def ask(site, key):
    """Tries again after any failure but that for the budget, as a crowded machine may cause."""
    deadline = time.monotonic() + 60
    while True:
        job = site.run_job(key=key, job={"timeout_s": 5}, max_tokens=100)
        if job["status"] == "completed" or SPENT in str(job["error"]):
            return job
        assert time.monotonic() < deadline, job
        time.sleep(0.2)


def test_a_tenant_that_has_spent_nothing_can_use_a_paid_model(tmp_path):
    with Site(tmp_path, models=MODELS) as site:
        site.form(["n1"])
        answers = 0
        while answers < 20 and ask(site, ACME)["status"] == "completed":
            answers += 1
        job = ask(site, ZETA)
    assert job["status"] == "completed", (
        f"after another's {answers} answers, a tenant that has spent nothing got {job['error']}"
    )
