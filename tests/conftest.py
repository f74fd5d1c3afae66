import gc
import os
import random
import sys

import hypothesis
import pytest

from keelhaul.local.ports import release_ports

# Tests of forming and of `cluster.plaintext` set it to "" for their own processes.
os.environ["KEELHAUL_THROWAWAY"] = "1"

# Many containers turn the bytecode cache off. Each node that a test starts would then compile all
# its imports again, which takes two seconds of CPU.
os.environ.pop("PYTHONDONTWRITEBYTECODE", None)
sys.dont_write_bytecode = False

# The same examples in every run, and no failure because the machine was busy.
hypothesis.settings.register_profile(
    "steady",
    derandomize=True,
    deadline=None,
    suppress_health_check=[hypothesis.HealthCheck.too_slow],
)
hypothesis.settings.load_profile("steady")

pytest_plugins = ["support.kinds", "support.open_bugs", "support.quick_run"]


def pytest_configure(config):
    # Linux shares CPU equally among sessions, and each node has a session of its own. In one
    # session, all the workers with their clients and model servers would get one node's share.
    # A worker still ends with the run, since it reads its orders from a pipe.
    if hasattr(config, "workerinput"):
        os.setsid()
        os.environ.pop("PYTHONHASHSEED", None)
    elif config.getoption("numprocesses"):
        # Sets have one order in every run of the workers. Nodes still differ, as real ones do.
        os.environ.setdefault("PYTHONHASHSEED", "0")


def pytest_collection_finish():
    # A node freezes what it has imported too. Otherwise one full collection, through all the
    # libraries that the tests import, can use up the CPU time that some check is allowed.
    gc.freeze()


def pytest_itemcollected(item):
    if item.name.startswith("test_control_") and item.get_closest_marker("heavy"):
        item.add_marker("control")


def pytest_collection_modifyitems(items):
    # Each contract test runs beside its package's other tests. Nearly all start real nodes, so
    # together they would leave a machine short of CPU.
    items.sort(key=lambda item: [part for part in item.path.parts if part != "contract"])
    # A test that asks for a longer time-out starts first, so that no run ends with it alone.
    items.sort(key=lambda item: item.get_closest_marker("timeout") is None)


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item):
    # Tests and the code under test draw from this generator, whichever tests ran before.
    random.seed(f"{item.path.name}::{item.name}")


@pytest.fixture(autouse=True, scope="module")
def _ports_are_released():
    """Otherwise the workers' old claims would soon leave no long run of ports."""
    yield
    release_ports()
