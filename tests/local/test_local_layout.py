import pytest

from keelhaul.config.load import load_config
from keelhaul.config.schema import Cluster, Key, Model, split_address
from keelhaul.local.layout import lay_out, write_config
from keelhaul.local.ports import free_ports


def test_a_written_config_loads_unchanged_and_no_ports_overlap(tmp_path):
    models = [Model(name="small", model='odd "id"', servers=("http://127.0.0.1:9/v1",), slots=3)]
    settings = {"cluster": Cluster(retention_s=5), "keys": (Key(token="t" * 20, tenant="acme"),)}
    config = lay_out(12, models, **settings)
    path = write_config(tmp_path / "keelhaul.toml", config)
    assert load_config(path) == config
    assert path.stat().st_mode & 0o077 == 0
    ports = {split_address(node.api)[1] for node in config.nodes}
    ports |= {split_address(node.peer)[1] + i for node in config.nodes for i in range(16)}
    assert len(ports) == 12 * 17


def test_ports_that_were_just_offered_are_not_offered_again():
    # Tests that run beside this one leave few such long runs on the usual address.
    offers = [free_ports(300, "127.0.0.2") for _ in range(8)]
    assert len(set().union(*offers)) == 8 * 300


def test_too_many_ports_is_an_error():
    with pytest.raises(OSError, match="do not fit"):
        free_ports(40_000)
