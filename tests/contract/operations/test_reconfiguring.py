"""`keelhaul reconfigure` on real clusters, with jobs arriving throughout."""

import itertools
import json
import shutil
import subprocess
import threading
from contextlib import contextmanager

import pytest
from msgspec.structs import replace
from support.local_cluster import eventually

from keelhaul.client import Client
from keelhaul.config.schema import Cluster
from keelhaul.local.cluster import LocalCluster
from keelhaul.local.fetch import fetch
from keelhaul.local.layout import lay_out, write_config
from keelhaul.local.processes import KEELHAUL
from keelhaul.sim.servers.pool import LocalPool
from keelhaul.sim.servers.spec import PoolSpec

STEPS = [{"instruction": "Answer.", "max_tokens": 20}] * 2


class Machines(LocalCluster):
    """Five machines. Each node keeps the file that it was last started with."""

    def file_of(self, names):
        nodes = tuple(node for node in self.config.nodes if node.name in names.split())
        return write_config(self.data / f"{names}.toml", replace(self.config, nodes=nodes))

    def launch(self, names, file=None):
        self.config_path = self.file_of(file or names)
        self.start(*names.split())

    def form(self, names):
        self.launch(names)
        self.wait_ready(*names.split())

    def command_for(self, names, at):
        return [*KEELHAUL, "reconfigure", "--config", self.file_of(names), "--url", self.url(at)]

    def reconfigure(self, names, at):
        return subprocess.run(self.command_for(names, at), capture_output=True, text=True)

    def change_to(self, names, at):
        done = self.reconfigure(names, at)
        assert done.returncode == 0, done.stderr
        for name in set(names.split()) & set(self.running()):
            eventually(lambda name=name: self.members(name) == names)

    def members(self, at):
        status, body = fetch(f"{self.url(at)}/v1/cluster")
        return status == 200 and " ".join(sorted(n["name"] for n in json.loads(body)["nodes"]))

    def assert_removed(self, *names):
        for name in names:
            assert self.children[name].wait(32) == 0
            assert "was removed" in self.log(name).read_text()

    def destroy(self, *names):
        self.kill(*names)
        for name in names:
            shutil.rmtree(self.folder(name))


@pytest.fixture(params=[1])
def machines(request, tmp_path):
    spec = PoolSpec.sized(6, speed=10, servers_per_process=16)
    config = lay_out(5, spec.models(), cluster=Cluster(workers=request.param))
    path = write_config(tmp_path / "all.toml", config)
    with LocalPool(spec, log=tmp_path / "pool.log"), Machines(path, tmp_path / "data") as machines:
        try:
            yield machines
        finally:
            for name, child in machines.children.items():
                print(f"--- {name}{child.last_output()}")


@contextmanager
def traffic(machines):
    """Afterwards every acknowledged job must complete, and its key must still find it."""
    acknowledged, errors, stop = {}, [], threading.Event()

    def submit(client, key):
        return client.submit(f"Question {key}", STEPS, idempotency_key=key).id

    def keep_submitting():
        with Client(machines.urls) as client:
            for key in map(str, itertools.count()):
                try:
                    acknowledged[key] = submit(client, key)
                except Exception as error:
                    errors.append(error)
                if stop.wait(0.05):
                    return

    thread = threading.Thread(target=keep_submitting)
    thread.start()
    try:
        eventually(lambda: len(acknowledged) > 20)
        yield
    finally:
        stop.set()
        thread.join()
    assert errors == []
    with Client([machines.url(name) for name in machines.running()]) as client:
        for key, job_id in acknowledged.items():
            assert client.wait(job_id).status == "completed"
            assert submit(client, key) == job_id


@pytest.mark.parametrize("machines", [1, 2], indirect=True)
def test_one_node_grows_to_three_moves_to_other_machines_and_shrinks_to_one(machines):
    machines.form("n1")
    with traffic(machines):
        machines.launch("n2 n3", file="n1 n2 n3")
        machines.change_to("n1 n2 n3", at="n1")

        machines.launch("n4 n5", file="n3 n4 n5")
        machines.change_to("n3 n4 n5", at="n1")
        machines.assert_removed("n1", "n2")
        machines.destroy("n1", "n2")

        machines.change_to("n5", at="n3")
        machines.destroy("n3", "n4")
        machines.kill("n5")
        machines.form("n5")


def test_new_nodes_reach_the_founders_that_their_file_leaves_out(machines):
    machines.form("n1 n2 n3")
    with traffic(machines):
        machines.launch("n4 n5", file="n3 n4 n5")
        machines.change_to("n3 n4 n5", at="n1")
        machines.destroy("n1", "n2")


def test_a_dead_node_is_replaced_and_learns_of_it_when_it_returns(machines):
    machines.form("n1 n2 n3")
    with traffic(machines):
        machines.kill("n3")
        machines.launch("n4", file="n1 n2 n4")
        interrupted = subprocess.Popen(machines.command_for("n1 n2 n4", "n1"))
        eventually(lambda: "n4" in machines.members("n1"))
        interrupted.kill()
        interrupted.wait()
        machines.change_to("n1 n2 n4", at="n2")

        for file in ("n1 n2 n3", "n1 n2 n3", "n1 n2 n4"):
            machines.launch("n3", file=file)
            machines.assert_removed("n3")

        # A kept node may come back with its old file, or with a lost disk.
        machines.kill("n1")
        machines.launch("n1", file="n1 n2 n3")
        machines.wait_ready("n1")
        assert "but its file lists n1, n2, n3" in machines.log("n1").read_text()
        machines.destroy("n4")
        machines.launch("n4", file="n1 n2 n4")
        machines.wait_ready("n4")


def test_an_unsafe_change_is_refused_and_changes_nothing(machines):
    machines.form("n1 n2 n3")
    machines.launch("n4", file="n1 n2 n3 n4 n5")
    machines.kill("n3")
    for names, cause in [
        ("n4 n5", "keeps none of the current nodes"),
        ("n1 n3", "no majority without n3"),
        ("n1 n2 n3 n4 n5", f"n5 at {machines.config.nodes[4].peer}"),
    ]:
        refused = machines.reconfigure(names, at="n1")
        assert refused.returncode == 1 and cause in refused.stderr
        assert machines.members("n2") == "n1 n2 n3"
    assert not machines.is_ready("n4")


def test_editing_the_file_changes_no_vote(machines):
    machines.form("n1 n2 n3")
    machines.kill()
    machines.launch("n1")
    eventually(lambda: "but its file lists n1" in machines.log("n1").read_text())
    eventually(lambda: b"with intact disks" in fetch(f"{machines.url('n1')}/readyz")[1])
    job = json.dumps({"input": "Hello", "steps": STEPS}).encode()
    assert fetch(f"{machines.url('n1')}/v1/jobs", job, timeout_s=10)[0] == 503
    machines.launch("n2 n3", file="n1 n2 n3 n4")
    machines.wait_ready("n1", "n2", "n3")
    assert {machines.members(name) for name in ("n1", "n2", "n3")} == {"n1 n2 n3"}


def test_waiting_nodes_that_have_met_a_cluster_form_no_other(machines):
    machines.form("n1 n2 n3")
    machines.launch("n4 n5", file="n3 n4 n5")
    for name in ("n4", "n5"):
        eventually(lambda name=name: "to add it" in machines.log(name).read_text())
    machines.kill()
    machines.destroy("n3")
    machines.launch("n3 n4 n5")
    eventually(lambda: b"met another cluster" in fetch(f"{machines.url('n3')}/readyz")[1])
    assert not any(map(machines.is_ready, ("n3", "n4", "n5")))
