"""Promises: a tenant's `models` are "the only models that may see its text"
(docs/configuration.md), and "every ready machine uses new settings within 5 s" through any fault of
the network (docs/guarantees.md).

A runner and a follower are cut off together while a tenant is confined. Every job of that tenant is
submitted at the leader, over 6 s after `apply` has returned. Then the cut heals.
"""

import time

import pytest
from support.model_servers import chats
from support.site import NODES, Site
from support.waiting import repeating

from keelhaul.config.schema import Model, Tenant

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

ROUNDS = 5


def confine_tenants(tmp_path, *, is_applied_during_the_cut):
    with Site(tmp_path, relays=True) as site:
        own, provider = site.add_server(), site.add_server()
        models = Model("private", (own.url,), slots=64), Model("hosted", (provider.url,), slots=64)
        site.form(models=models)
        site.start_runner("r1", site.write("r1", models=models))
        leaks = []
        for number in range(ROUNDS):
            site.wait_ready(*NODES, "r1")
            tenant, leader = f"tenant-{number}", site.leader()
            far, near = [node for node in NODES if node != leader]
            settings = {"models": models, "tenants": (Tenant(tenant, models=("private",)),)}
            if not is_applied_during_the_cut:
                site.apply(at=leader, **settings)
                time.sleep(1)
            site.cut(*[(a, b) for a in (far, "r1") for b in (leader, near)])
            site.apply(at=leader, **settings)
            time.sleep(6)

            def submit(tenant=tenant, at=leader):
                site.send(f"CONFIDENTIAL {tenant}. Think 0.05 s.", at=at, tenant=tenant)

            with repeating(submit, threads=2, pause_s=0.02):
                time.sleep(1)
                site.mend()
                time.sleep(4)
            assert chats(own, tenant)
            leaks.append(len(chats(provider, tenant)))
        assert not any(leaks), f"expected no request at the forbidden model, got by round: {leaks}"


def test_a_runner_that_returns_from_a_cut_keeps_to_a_new_limit(tmp_path):
    confine_tenants(tmp_path, is_applied_during_the_cut=True)


def test_control_with_the_limit_set_before_the_cut(tmp_path):
    confine_tenants(tmp_path, is_applied_during_the_cut=False)
