"""Real node processes and simulated servers for a test."""

import time
from contextlib import contextmanager

from keelhaul.local.cluster import LocalCluster
from keelhaul.local.layout import lay_out, write_config
from keelhaul.sim.servers.pool import LocalPool
from keelhaul.sim.servers.spec import PoolSpec


@contextmanager
def running_cluster(
    folder, *, nodes=3, servers=6, speed=10, settings=None, env=None, **pool_fields
):
    """Yields a ready (cluster, pool). `settings` go to `Config`, and the rest to `PoolSpec`."""
    pool_fields.setdefault("servers_per_process", 16)
    spec = PoolSpec.sized(servers, speed=speed, **pool_fields)
    config = write_config(folder / "keelhaul.toml", lay_out(nodes, spec.models(), **settings or {}))
    with LocalPool(spec) as pool, LocalCluster(config, folder / "data", env=env) as cluster:
        cluster.start()
        cluster.wait_ready()
        try:
            yield cluster, pool
        finally:
            # Shown by pytest if the test fails.
            for name, child in cluster.children.items():
                print(f"--- {name}{child.last_output()}")


def eventually(check, timeout_s=30.0):
    """The first true value that `check()` returns."""
    deadline = time.monotonic() + timeout_s
    while not (value := check()):
        assert time.monotonic() < deadline, f"still {value!r} after {timeout_s} s"
        time.sleep(0.02)
    return value
