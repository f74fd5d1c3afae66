"""On real nodes, a running step is requested once, whatever else stops or changes."""

import json
import signal
import sys
import time

import pytest
from msgspec.structs import replace
from support.held_server import held_cluster
from support.local_cluster import eventually

from keelhaul.client import Client
from keelhaul.config.schema import Cluster
from keelhaul.local.fetch import fetch
from keelhaul.local.layout import write_config

STEPS = [{"instruction": "First."}, {"instruction": "Second."}]


def start_jobs(cluster, server, count=8):
    before = len(server.prompts)
    with Client(cluster.urls) as client:
        ids = [client.submit(f"Job {before + n}", STEPS).id for n in range(count)]
    eventually(lambda: len(server.prompts) == before + count)
    return ids


def assert_each_step_ran_once(cluster, server, ids):
    with Client(cluster.urls) as client:
        assert [client.wait(job_id).status for job_id in ids] == ["completed"] * len(ids)
    assert len(server.prompts) == len(STEPS) * len(ids)


def node_with(cluster, figure):
    nodes = json.loads(fetch(f"{cluster.url(cluster.running()[0])}/v1/status")[1])["nodes"]
    return next((n["name"] for n in nodes if n["load"] and n["load"][figure]), None)


def test_through_the_death_of_the_leader_and_a_reload(tmp_path):
    # Two routers' worth of slots, which a leader gives to other processes than its own.
    with held_cluster(tmp_path, 3, slots=4000) as (cluster, server):
        leader = eventually(lambda: node_with(cluster, "shards_led"))
        time.sleep(1)
        ids = start_jobs(cluster, server)
        cluster.kill(leader)
        eventually(lambda: node_with(cluster, "shards_led"))
        (model,) = cluster.config.models
        grown = replace(model, servers=(*model.servers, f"{server.url}/another/v1"), slots=500)
        write_config(cluster.config_path, replace(cluster.config, models=(grown,)))
        cluster.reload(*cluster.running())
        time.sleep(1)
        server.released.set()
        assert_each_step_ran_once(cluster, server, ids)


@pytest.mark.parametrize(("nodes", "workers"), [(3, 1), (1, 2)])
def test_through_a_planned_stop_of_the_node_that_runs_them(tmp_path, nodes, workers):
    with held_cluster(tmp_path, nodes, cluster=Cluster(workers=workers)) as (cluster, server):
        ids = start_jobs(cluster, server)
        child = cluster.children[name := node_with(cluster, "jobs_in_flight")]
        child.signal(signal.SIGTERM)
        time.sleep(2.5)
        assert child.alive
        server.released.set()
        assert child.wait(30) == 0
        cluster.start(name)
        cluster.wait_ready()
        assert_each_step_ran_once(cluster, server, ids)


POISONED_NODE = """
from keelhaul.cli import main
from keelhaul.{module} import {owner} as owner
sound = owner.{name}
def planted(self, *arguments, **options):
    if "poisoner" in repr(arguments):
        raise ZeroDivisionError
    return sound(self, *arguments, **options)
owner.{name} = planted
main()
"""


@pytest.mark.parametrize(
    ("module", "owner", "name"),
    [("leader.leader", "Leader", "offer"), ("executor.executor", "Executor", "_enter")],
)
def test_through_a_request_that_raises_an_error(tmp_path, module, owner, name):
    command = [sys.executable, "-c", POISONED_NODE.format(module=module, owner=owner, name=name)]
    with held_cluster(tmp_path, 3, command=command) as (cluster, server):
        ids = start_jobs(cluster, server)
        poison = json.dumps({"input": "Why?", "steps": STEPS, "tenant": "poisoner"}).encode()
        for url in cluster.urls:
            status, body = fetch(f"{url}/v1/jobs", poison)
            if status != 500:
                job = json.loads(fetch(f"{url}/v1/jobs/{json.loads(body)['id']}?wait=5")[1])
                assert job["error"]["code"] == "internal_error"
        assert cluster.running() == cluster.names
        server.released.set()
        assert_each_step_ran_once(cluster, server, ids)
