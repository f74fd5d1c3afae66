"""Trouble on a running cluster shows in `status` and in the metrics alike."""

import json

from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families
from support.local_cluster import eventually, running_cluster

from keelhaul.client import Client
from keelhaul.config.schema import Cluster, Key
from keelhaul.local.fetch import fetch
from keelhaul.local.layout import write_config
from keelhaul.sim.servers.condition import Condition

KEYS = (Key("operator"), Key("revoked", "acme"))
SETTINGS = {"keys": KEYS, "cluster": Cluster(secret="sixteen-or-more-characters")}


def samples(url, name):
    text = fetch(f"{url}/metrics", token="operator")[1].decode()
    return [s for f in text_string_to_metric_families(text) for s in f.samples if s.name == name]


def alerted(url, kind):
    return {s.labels["subject"] for s in samples(url, "keelhaul_alert") if s.labels["kind"] == kind}


def warnings(url):
    return " ".join(json.loads(fetch(f"{url}/v1/status", token="operator")[1])["warnings"])


def test_servers_that_fail_or_die_are_named(tmp_path):
    with running_cluster(tmp_path, counts=(2, 2, 2), settings=SETTINGS) as (cluster, pool):
        small, _, large = cluster.config.models
        url = cluster.urls[0]
        eventually(lambda: warnings(url) == "")
        counted = [s.value for at in cluster.urls for s in samples(at, "keelhaul_servers")]
        assert sum(counted) == 6

        pool.control.set(large.servers, Condition(fault="http_500"))
        pool.control.set(small.servers[0], Condition(fault="dead"))
        with Client(cluster.urls, key="operator") as client:
            for number in range(20):
                steps = [{"instruction": "Answer.", "min_model": large.name}]
                client.submit(f"Question {number}", steps, tenant=f"t{number}", timeout_s=40)
        eventually(lambda: alerted(url, "servers_failing") == set(large.servers))
        eventually(lambda: alerted(url, "servers_down") == {small.servers[0]})
        assert all(server in warnings(url) for server in (*large.servers, small.servers[0]))


def test_a_node_whose_file_is_stale_is_named_and_so_are_refusals_in_a_minority(tmp_path):
    with running_cluster(tmp_path, settings=SETTINGS) as (cluster, _):
        url = cluster.url("n1")
        current = replace(cluster.config, keys=KEYS[:1])
        cluster.stop("n3")
        shared, cluster.config_path = cluster.config_path, tmp_path / "n3.toml"
        write_config(cluster.config_path, cluster.config)
        cluster.start("n3")
        write_config(shared, current)
        cluster.reload("n1", "n2")
        eventually(lambda: alerted(url, "file_differs") == {"n3"})
        assert "The file of n3 differs" in warnings(cluster.url("n3"))
        write_config(cluster.config_path, current)
        eventually(lambda: not alerted(url, "file_differs"))

        cluster.kill("n2", "n3")
        eventually(lambda: fetch(f"{url}/readyz")[0] == 503)
        assert "`unavailable`" not in warnings(url), "a probe is not a refused request"
        job = json.dumps({"input": "Hello", "steps": [{}]}).encode()
        code = json.loads(fetch(f"{url}/v1/jobs", job, token="operator", timeout_s=10)[1])["code"]
        assert f"1 request got `{code}`" in warnings(url)
        assert alerted(url, "no_majority") == {"n1"}
