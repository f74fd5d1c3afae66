"""Real runners joining and leaving real nodes."""

import json
import signal
import ssl
import subprocess

import pytest
from support.certificates import self_signed
from support.held_server import held_cluster
from support.local_cluster import eventually, running_cluster
from support.machines import machines_in
from support.waiting import within

from keelhaul.client import Client
from keelhaul.config.schema import Cluster, Model, Tls
from keelhaul.local.fetch import fetch
from keelhaul.local.layout import lay_out, write_config
from keelhaul.local.processes import KEELHAUL

STEPS = [{"instruction": "Answer.", "max_tokens": 20}] * 2


def get(url, path):
    return json.loads(fetch(url + path)[1])


def add_runner(cluster):
    cluster.wait_ready(name := cluster.start_runner())
    return name


def holds_every_slot(url):
    return b'keelhaul_model_slots{model="only"} 16' in fetch(f"{url}/metrics")[1]


@pytest.mark.parametrize("ending", [signal.SIGTERM, signal.SIGKILL])
def test_a_runner_takes_the_jobs_and_loses_none_when_it_goes(tmp_path, ending):
    with held_cluster(tmp_path, 3) as (cluster, server):
        node, url = cluster.urls[0], cluster.url(runner := add_runner(cluster))
        eventually(lambda: holds_every_slot(url))
        assert get(node, "/v1/cluster")["runners"] == [{"api": runner}]
        with Client(url) as client:
            ids = [client.submit(f"Job {n}", STEPS).id for n in range(6)]
        eventually(lambda: get(url, "/v1/pool")["servers"][0]["running"] == 6)
        status = get(node, "/v1/status")
        machines = status["nodes"] + status["runners"]
        assert [machine["load"]["jobs_in_flight"] for machine in machines] == [0, 0, 0, 6]

        cluster.children[runner].signal(ending)
        if ending == signal.SIGKILL:
            eventually(lambda: len(server.prompts) == 12)
        server.released.set()
        assert (cluster.children[runner].wait(30) == 0) == (ending == signal.SIGTERM)
        with Client(node) as client:
            assert [client.wait(job_id).status for job_id in ids] == ["completed"] * 6
        assert len(server.prompts) == (12 if ending == signal.SIGTERM else 18)
        assert get(node, "/v1/cluster")["runners"] == []


def test_a_runner_has_no_vote(tmp_path):
    with running_cluster(tmp_path) as (cluster, _):
        urls = [cluster.url(add_runner(cluster)) for _ in range(2)]
        cluster.kill("n1", "n2")
        for url in urls:
            eventually(lambda url=url: fetch(f"{url}/readyz")[0] == 503)
            assert fetch(f"{url}/v1/pool")[0] == 503


def test_a_runner_serves_every_partition_over_tls(tmp_path):
    certificate, _ = self_signed(tmp_path)
    settings = {
        "tls": Tls(certificate="node.pem", private_key="node.key"),
        "cluster": Cluster(workers=2, partitions=3),
    }
    with running_cluster(tmp_path, nodes=1, settings=settings) as (cluster, _):
        url = cluster.url(add_runner(cluster))
        with Client(url, tls=ssl.create_default_context(cafile=certificate)) as client:
            ids = [client.submit("Why?", STEPS, idempotency_key=str(n)).id for n in range(12)]
            assert [client.wait(job_id).status for job_id in ids] == ["completed"] * 12
            assert client.submit("Why?", STEPS, idempotency_key="0").id == ids[0]


@pytest.mark.parametrize(
    ("api", "peer", "cause"),
    [
        ("0.0.0.0:7400", "127.0.0.1:7500", "cluster.secret: is required, because 0.0.0.0:7400"),
        ("127.0.0.1:7400", "runner.invalid:7500", "because runner.invalid:7500 of this runner"),
        ("7400", "127.0.0.1:7500", '--api: "7400" must be host:port'),
    ],
)
def test_a_runners_addresses_follow_the_rules_for_a_nodes(tmp_path, api, peer, cause):
    config = write_config(tmp_path / "k.toml", lay_out(1, [Model("m", ("http://127.0.0.1:1",))]))
    command = [*KEELHAUL, "runner", "--config", config, "--api", api, "--peer", peer]
    ended = subprocess.run(command, capture_output=True, text=True, timeout=30, check=False)
    assert ended.returncode == 1 and cause in ended.stderr


def test_a_runner_that_is_ready_stays_so_while_its_other_workers_start(tmp_path):
    with machines_in(tmp_path, 1, cluster=Cluster(workers=4, partitions=1)) as m:
        # A runner listens for a while for a node of its file that it has not heard.
        m.start_runner("runner", file=m.file(["n1", "absent"], "more"))
        m.wait_ready("runner")
        assert not within(6, lambda: m.call("runner", "/v1/jobs")[0] != 200)
