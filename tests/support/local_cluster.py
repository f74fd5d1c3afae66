"""Real node processes and simulated servers for a test."""

import time
from contextlib import contextmanager

from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.stage import staged


@contextmanager
def running_cluster(
    folder, *, nodes=3, servers=6, speed=10, settings=None, env=None, **pool_fields
):
    """Yields a ready (cluster, pool). `settings` go to `Config`, and the rest to `PoolSpec`."""
    pool_fields.setdefault("servers_per_process", 16)
    spec = PoolSpec.sized(servers, speed=speed, **pool_fields)
    with staged(folder, spec, nodes, env=env, **settings or {}) as stage:
        try:
            yield stage.cluster, stage.pool
        finally:
            # Shown by pytest if the test fails.
            for name, child in stage.cluster.children.items():
                print(f"--- {name}{child.last_output()}")


def eventually(check, timeout_s=30.0):
    """The first true value that `check()` returns."""
    deadline = time.monotonic() + timeout_s
    while not (value := check()):
        assert time.monotonic() < deadline, f"still {value!r} after {timeout_s} s"
        time.sleep(0.02)
    return value
