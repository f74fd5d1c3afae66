"""Promise (docs/configuration.md, `[[tenants]]`): a quota's "count outlasts a fail-over". It may
lose 3 s, and "starts from zero if every node restarts".

Here two of three nodes are restarted in turn, as in runbook 02: a follower, and then the leader.
"""

import time

import pytest
from support.site import NODES, Site
from support.waiting import within

from keelhaul.config.schema import Tenant

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

TENANTS = tuple(Tenant(f"tenant-{number}", tokens_per_minute=500) for number in range(3))


def restart_two_nodes_in_turn(tmp_path, pause_s):
    with Site(tmp_path, tenants=TENANTS) as site:
        site.form()
        for tenant in TENANTS:
            began = time.monotonic()

            def submit(tenant=tenant):
                return site.send("A question.", tenant=tenant.name)[0]

            assert within(10, lambda: submit() == 429)
            time.sleep(12)
            leader = site.leader()
            for node in next(each for each in NODES if each != leader), leader:
                site.stop(node)
                site.start(node)
                site.wait_ready(node)
                time.sleep(pause_s)
            time.sleep(6)
            status, age_s = submit(), time.monotonic() - began
            assert status == 429 or age_s > 55, (
                f"expected 429 within a minute of passing the quota, got {status} after "
                f"{age_s:.0f} s"
            )


def test_a_quota_outlasts_a_hand_over_to_a_node_that_has_just_become_ready(tmp_path):
    restart_two_nodes_in_turn(tmp_path, pause_s=0)


def test_control_with_a_pause_after_each_restart(tmp_path):
    restart_two_nodes_in_turn(tmp_path, pause_s=3)
