import pytest
from msgspec.structs import replace

from keelhaul.config.error import ConfigError
from keelhaul.config.schema import Cluster, Config, Key, Model, Node
from keelhaul.runtime.reloading import take_reloadable

MODELS = (Model("m", ("http://m",)),)
RUNNING = Config(
    nodes=(Node("a", "0.0.0.0:7400", "a.example:7500"), Node("b", "b.example:1", "b.example:2")),
    models=MODELS,
    cluster=Cluster(secret="the-secret-at-the-start"),
    keys=(Key("token"),),
)
LOOPBACK = (Node("a", "127.0.0.1:1", "127.0.0.1:2"), Node("b", "127.0.0.1:3", "127.0.0.1:4"))


def test_a_file_for_loopback_cannot_take_the_keys_off_a_public_port():
    with pytest.raises(ConfigError, match=r"listens on 0\.0\.0\.0:7400"):
        take_reloadable(RUNNING, Config(nodes=LOOPBACK, models=MODELS), RUNNING.nodes[0])


def test_a_reload_never_removes_the_last_key():
    running = replace(RUNNING, nodes=LOOPBACK)
    with pytest.raises(ConfigError, match="only a restart removes the last"):
        take_reloadable(running, replace(running, keys=()), LOOPBACK[0])


def test_what_needs_a_restart_stays_as_it_was_and_is_named(caplog):
    read = replace(RUNNING, nodes=LOOPBACK, cluster=Cluster(secret="x" * 16, workers=2))
    taken = take_reloadable(RUNNING, read, RUNNING.nodes[0])
    assert taken.nodes == (RUNNING.nodes[0], LOOPBACK[1])
    assert taken.cluster == Cluster(secret="x" * 16)
    assert caplog.records[0].settings == ["api", "peer", "cluster.workers"]
