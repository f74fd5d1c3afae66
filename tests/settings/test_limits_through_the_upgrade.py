"""Keys, budgets and quotas hold through the upgrade that stops the cluster."""

import time

import pytest
from support.model_servers import chats, model
from support.releases import release
from support.site import ACME, KEYS, ZETA, Site
from support.waiting import within

from keelhaul.config.schema import Cost, Key, Tenant

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def start(site, version=None, **settings):
    if site.alive("n1"):
        site.stop("n1")
    how = {"command": release(version)} if version else {}
    site.start("n1", file=site.write("n1", **settings), **how)
    site.wait_ready("n1")


@pytest.mark.parametrize("versions", [["0.6.0"], ["0.6.0", "0.7.0"], ["0.7.0"]], ids="+".join)
def test_keys_and_a_spent_budget_hold(tmp_path, versions):
    with Site(tmp_path) as site:
        provider, site.nodes = site.add_server(), ["n1"]
        paid = model("paid", provider, cost=Cost(0.0, 1000.0), budget_per_day=0.35)
        models = model("free", site.add_server()), paid

        def spend():
            for _ in range(4):
                status, job = site.send("Why?", step={"models": ["paid"]}, timeout_s=2)
                if status == 202:
                    site.call("n1", f"/v1/jobs/{job['id']}?wait=5")
            return len(chats(provider, "Why?"))

        for version in versions:
            start(site, version, models=models)
        issued = Key(site.call("n1", "/v1/keys", {"tenant": "acme"})[1]["token"])
        words = "--config", site.write("applied", models=models, keys=KEYS[:2]), "--url"
        old = release(versions[-1])
        assert site.run("apply", *words, site.url("n1"), "--key", site.token, command=old).stdout
        assert 0 < (sent := spend()) < 4

        # Its file still has the key that was removed.
        start(site, models=models)
        statuses = [site.send("Who?", key, step={"models": ["free"]})[0] for key in (issued, ACME)]
        assert statuses == [202, 202] and site.send("Who?", ZETA)[0] == 401
        assert spend() == sent


def test_a_quota_that_was_used_up_holds(tmp_path):
    with Site(tmp_path) as site:
        site.nodes, tenants = ["n1"], (Tenant("acme", tokens_per_minute=150),)
        start(site, "0.7.0", tenants=tenants)
        used_at = time.monotonic()
        assert within(20, lambda: site.send("Why?", ACME)[1].get("code") == "quota_exceeded")
        assert within(10, (site.folder("n1") / "worker-0" / "tokens").exists)
        start(site, tenants=tenants)
        code = site.send("Why?", ACME)[1].get("code")
        assert code == "quota_exceeded", f"{time.monotonic() - used_at:.0f} s after its use"
