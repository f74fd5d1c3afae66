"""Jobs sent with an operator's key belong to `default`, which has its share of a budget."""

import pytest
from support.model_servers import PAID
from support.site import ACME, OPERATOR, ZETA, Site

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def operators_error(folder, *keys):
    with Site(folder, keys=keys, models={"hosted": PAID | {"budget_per_day": 0.06}}) as site:
        site.form(["n1"])
        while site.run_job(key=ACME, job={"timeout_s": 4}, max_tokens=100)["error"] is None:
            pass
        return site.run_job(job={"timeout_s": 4}, max_tokens=100)["error"]


def test_the_only_tenant_leaves_money_for_the_operators_jobs(tmp_path):
    assert operators_error(tmp_path, OPERATOR, ACME) is None


@pytest.mark.control
def test_control_an_idle_tenant_has_a_key(tmp_path):
    assert operators_error(tmp_path, OPERATOR, ACME, ZETA) is None
