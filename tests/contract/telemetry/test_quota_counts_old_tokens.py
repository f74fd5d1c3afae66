"""Promise (docs/configuration.md, `[[tenants]]`): `tokens_per_minute` limits the tokens that a
tenant has "used in the last 60 s". A tenant that has used none in that time is not refused.
"""

import time

import pytest
from support.site import ACME, Site

from keelhaul.config.schema import Tenant

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

QUOTA = (Tenant("acme", tokens_per_minute=2000),)


def use_tokens_and_later_set_a_quota(tmp_path, first_tenants):
    with Site(tmp_path) as site:
        site.form(tenants=first_tenants)
        site.change(tenants=())
        for number in range(20):
            assert site.finish(f"With no quota {number}.", ACME)["status"] == "completed"
        time.sleep(70)
        site.change(tenants=QUOTA)
        time.sleep(6)
        status, reply = site.send("The first job in 76 s.", ACME)
        assert status == 202, f"expected 202 after 76 idle seconds, got {status} {reply}"


def test_a_quota_that_is_put_back_counts_only_the_last_minute(tmp_path):
    use_tokens_and_later_set_a_quota(tmp_path, QUOTA)


def test_control_with_a_tenant_that_never_had_a_quota(tmp_path):
    use_tokens_and_later_set_a_quota(tmp_path, ())
