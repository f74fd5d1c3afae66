"""Servers and keys change on SIGHUP, in a running cluster."""

import json

from msgspec.structs import replace
from support.local_cluster import eventually, running_cluster

from keelhaul.client import Client
from keelhaul.config.schema import Cluster, Key
from keelhaul.local.fetch import fetch
from keelhaul.local.layout import write_config

STEPS = [{"instruction": "Answer.", "max_tokens": 20}] * 2
SECRET = Cluster(secret="sixteen-or-more-characters")


def apply(cluster, /, **changes):
    write_config(cluster.config_path, replace(cluster.config, **changes))
    cluster.reload()


def states_everywhere(cluster, expected):
    def states(url):
        status, body = fetch(f"{url}/v1/pool")
        return status == 200 and {s["url"]: s["state"] for s in json.loads(body)["servers"]}

    eventually(lambda: all(states(url) == expected for url in cluster.urls))


def servers_used(cluster, pool):
    before = pool.control.counters()
    with Client(cluster.urls) as client:
        jobs = [client.submit(f"Question {n}", STEPS) for n in range(30)]
        assert {client.wait(job.id).status for job in jobs} == {"completed"}
    return {
        url for url, now in pool.control.counters().items() if now.requests > before[url].requests
    }


def test_servers_are_removed_added_and_drained(tmp_path):
    with running_cluster(tmp_path, counts=(2, 1, 1)) as (cluster, pool):
        model = cluster.config.models[0]
        old, new = model.servers
        apply(cluster, models=(replace(model, servers=(old,)),))
        states_everywhere(cluster, {old: "up"})
        assert servers_used(cluster, pool) == {old}

        apply(cluster, models=(model,))
        states_everywhere(cluster, {old: "up", new: "up"})
        assert servers_used(cluster, pool) == {old, new}

        apply(cluster, models=(replace(model, draining=(old,)),))
        states_everywhere(cluster, {old: "draining", new: "up"})
        assert servers_used(cluster, pool) == {new}


def test_keys_rotate_and_a_bad_file_changes_nothing(tmp_path):
    old, new = Key(token="old"), Key(token="new")
    with running_cluster(tmp_path, settings={"cluster": SECRET, "keys": (old,)}) as (cluster, _):

        def statuses(key):
            return {fetch(f"{url}/v1/cluster", token=key.token)[0] for url in cluster.urls}

        assert (statuses(old), statuses(new)) == ({200}, {401})
        apply(cluster, keys=(old, new))
        eventually(lambda: statuses(new) == {200})
        assert statuses(old) == {200}
        apply(cluster, keys=(new,))
        eventually(lambda: statuses(old) == {401})

        cluster.config_path.write_text(cluster.config_path.read_text().replace("token", "tokn"))
        cluster.reload()
        eventually(lambda: all("tokn" in cluster.log(n).read_text() for n in cluster.names))
        assert (statuses(old), statuses(new)) == ({401}, {200})


def test_the_cluster_secret_rotates_by_reloads(tmp_path):
    old, new = SECRET.secret, "the-secret-that-comes-next"
    with running_cluster(tmp_path, settings={"cluster": SECRET}) as (cluster, pool):
        for reloads, secret in enumerate([(old, new), (new, old), new], 1):
            apply(cluster, cluster=Cluster(secret=secret))
            for name in cluster.names:
                log = cluster.log(name)
                eventually(lambda n=reloads, log=log: log.read_text().count("reloaded") >= n)
            # New connections must work at each step too.
            cluster.restart("n3")
            cluster.wait_ready()
        assert servers_used(cluster, pool)


def test_servers_come_and_go_with_a_watched_file(tmp_path):
    with running_cluster(tmp_path, counts=(2, 1, 1)) as (cluster, pool):
        model, listing = cluster.config.models[0], tmp_path / "small.txt"
        first, second = model.servers
        listing.write_text("")
        apply(cluster, models=(replace(model, servers=(), servers_file=listing.name),))
        eventually(lambda: b"has no servers" in fetch(f"{cluster.urls[0]}/v1/status")[1])
        for url in (first, second):
            listing.write_text(f"{url}\n")
            states_everywhere(cluster, {url: "up"})
            assert servers_used(cluster, pool) == {url}


def test_a_model_keeps_its_servers_while_they_move_to_a_file_and_when_that_is_lost(tmp_path):
    def status():
        return json.loads(fetch(f"{cluster.urls[0]}/v1/status")[1])

    def alerts():
        return {(alert["kind"], *alert["subjects"]) for alert in status()["alerts"]}

    with running_cluster(tmp_path, nodes=1, counts=(2, 1, 1)) as (cluster, pool):
        model, listing = cluster.config.models[0], tmp_path / "small.txt"
        listing.write_text("\n".join(model.servers))
        apply(cluster, models=(replace(model, servers=(), servers_file=listing.name),))
        eventually(lambda: "reloaded" in cluster.log(cluster.names[0]).read_text())
        assert {server["url"] for server in status()["servers"]} == set(model.servers)

        listing.unlink()
        eventually(lambda: ("servers_unreadable", model.name) in alerts())
        assert servers_used(cluster, pool) == set(model.servers)
        listing.write_text("\n".join(model.servers))
        eventually(lambda: ("servers_unreadable", model.name) not in alerts())
