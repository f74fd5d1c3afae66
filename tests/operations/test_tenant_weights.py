"""`[[tenants]]` on real nodes."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from msgspec.structs import replace
from support.local_cluster import eventually, running_cluster

from keelhaul.client import Client, Step
from keelhaul.config.load import load_config
from keelhaul.config.schema import Tenant
from keelhaul.local.layout import write_config

STEP = Step("Think.", max_tokens=40, max_model="small")
TENANTS = ("other", "acme")


def test_tenants_share_a_full_pool_by_weights_that_a_reload_changes(tmp_path):
    settings = {"tenants": (Tenant("acme", 3),)}
    with (
        running_cluster(tmp_path, servers=3, slots=2, speed=1, settings=settings) as (cluster, _),
        Client(cluster.urls) as client,
    ):

        def ended():
            return Counter({row.name: row.ended for row in client.report(by="tenant").rows})

        submitted = Counter()

        def submit(number, tenant):
            client.submit(f"Why {number}?", [STEP], tenant=tenant, deadline_s=600)

        def acmes_share():
            """Of the next 80 jobs to end, with both tenants' backlogs topped up."""
            for number, tenant in enumerate(TENANTS * 100):
                submit(number, tenant)
            submitted.update(TENANTS * 100)
            # On a slow machine the pool keeps up with those. A share shows only while either
            # tenant could supply all 80.
            while any(submitted[tenant] - ended()[tenant] < 80 for tenant in TENANTS):
                with ThreadPoolExecutor(16) as threads:
                    list(threads.map(submit, range(60), TENANTS * 30))
                submitted.update(TENANTS * 30)
            before = ended()
            since = eventually(lambda: (found := ended() - before).total() >= 80 and found)
            return since["acme"] / since.total()

        assert 0.65 < acmes_share() < 0.85
        config = tmp_path / "keelhaul.toml"
        write_config(config, replace(load_config(config), tenants=(Tenant("other", 3),)))
        cluster.reload()
        assert 0.15 < acmes_share() < 0.35
