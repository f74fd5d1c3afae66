"""`[[tenants]]` on real nodes."""

from collections import Counter

from msgspec.structs import replace
from support.local_cluster import eventually, running_cluster

from keelhaul.client import Client, Step
from keelhaul.config.load import load_config
from keelhaul.config.schema import Tenant
from keelhaul.local.layout import write_config

STEP = Step("Think.", max_tokens=40, max_model="small")


def test_tenants_share_a_full_pool_by_weights_that_a_reload_changes(tmp_path):
    settings = {"tenants": (Tenant("acme", 3),)}
    with (
        running_cluster(tmp_path, servers=3, slots=2, speed=1, settings=settings) as (cluster, _),
        Client(cluster.urls) as client,
    ):

        def ended():
            return Counter({row.name: row.ended for row in client.report(by="tenant").rows})

        def acmes_share():
            """Of the next 80 jobs to end, with both tenants' backlogs topped up."""
            for number in range(200):
                tenant = "acme" if number % 2 else "other"
                client.submit(f"Why {number}?", [STEP], tenant=tenant, deadline_s=600)
            before = ended()
            since = eventually(lambda: (found := ended() - before).total() >= 80 and found)
            return since["acme"] / since.total()

        assert 0.65 < acmes_share() < 0.85
        config = tmp_path / "keelhaul.toml"
        write_config(config, replace(load_config(config), tenants=(Tenant("other", 3),)))
        cluster.reload()
        assert 0.15 < acmes_share() < 0.35
