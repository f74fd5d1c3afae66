"""Tokens that are reported late count from the report, so an idle tenant is refused.

Promise (docs/configuration.md, `[[tenants]]`): `tokens_per_minute` is the most that a tenant's
attempts "may have used in the last 60 s".
"""

import time

import pytest
from support.machines import machines_in

from keelhaul.config.schema import Tenant

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def a_minute_later(tmp_path, fault):
    tenants = (Tenant("default", tokens_per_minute=1000),)
    with machines_in(tmp_path, 3, relays=True, runners=1, tenants=tenants) as machines:
        time.sleep(5)  # The slots move to the runner.
        leader = machines.leader()
        time.sleep(1.1 - time.time() % 1)  # Reports go out at whole seconds.
        job = machines.submit(leader, "word " * 2000)
        assert machines.call(leader, f"/v1/jobs/{job}?wait=10")[1]["status"] == "completed"
        used_at = time.monotonic()
        fault(machines)
        time.sleep(20)
        machines.mend()
        time.sleep(used_at + 70 - time.monotonic())
        status, reply = machines.post(leader)
        assert status == 202, (
            f"expected 202, since the tenant has used nothing for 70 s, but got {status}: "
            f"{reply['detail']}"
        )


def test_an_idle_tenant_is_served_after_a_runner_was_cut_off_for_twenty_seconds(tmp_path):
    a_minute_later(tmp_path, lambda machines: machines.isolate("r1"))


def test_control_it_is_served_with_no_fault(tmp_path):
    a_minute_later(tmp_path, lambda machines: None)
