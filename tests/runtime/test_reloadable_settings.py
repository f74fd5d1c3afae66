import pytest
from msgspec.structs import replace
from support.machines import machines_in
from support.waiting import within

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
    with pytest.raises(ConfigError, match="the last one cannot be removed"):
        take_reloadable(running, replace(running, keys=()), LOOPBACK[0])


def test_what_needs_a_restart_stays_as_it_was_and_is_named(caplog):
    read = replace(RUNNING, nodes=LOOPBACK, cluster=Cluster(secret="x" * 16, workers=2))
    taken = take_reloadable(RUNNING, read, RUNNING.nodes[0])
    assert taken.nodes == (RUNNING.nodes[0], LOOPBACK[1])
    assert taken.cluster == Cluster(secret="x" * 16)
    assert caplog.records[0].settings == ["api", "peer", "cluster.workers"]


def test_a_reload_that_would_remove_the_last_key_is_refused_with_a_warning(tmp_path):
    cluster = Cluster("a-secret-of-enough-length", workers=1)
    with machines_in(tmp_path, 1, cluster=cluster, keys=(Key("operator"),)) as m:
        m.token = "operator"
        m.file(["n1"], keys=())
        m.reload("n1")
        assert within(10, lambda: "n1 refused its file" in str(m.warnings("n1")))
        m.token = None
        assert m.call("n1", "/v1/status")[0] == 401
        m.token = "operator"
        m.file(["n1"])
        m.reload("n1")
        assert within(10, lambda: "refused its file" not in str(m.warnings("n1")))
