"""A rolling restart and a rotation of the secret behind deploy/nginx.conf, under steady load.

    PYTHONPATH=tests python benchmarks/production/through_proxy.py

The load generator counts every request that it has to repeat, so none may be counted.
"""

import tempfile
from pathlib import Path

from msgspec.structs import replace
from operations.test_behind_nginx import proxy

from keelhaul.config.schema import Cluster
from keelhaul.local.layout import write_config
from keelhaul.sim.load.run import LoadRun
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.stage import staged

OLD, NEW = "the-secret-of-last-year", "the-secret-of-this-year"


def restart_each(cluster, load):
    for name in cluster.names:
        load.wait_until(load.elapsed_s + 3)
        assert cluster.stop(name) == [0]
        cluster.start(name)
        cluster.wait_ready()


def main(folder):
    spec = PoolSpec.sized(24, servers_per_process=24, speed=4)
    with staged(folder, spec, 3, cluster=Cluster(secret=OLD)) as stage:
        cluster = stage.cluster
        with (
            proxy(folder, cluster) as url,
            LoadRun(stage.plan(urls=[url], duration_s=200, jobs_per_s=50)) as load,
        ):
            restart_each(cluster, load)
            for secret in (OLD, NEW), (NEW, OLD), NEW:
                config = replace(cluster.config, cluster=Cluster(secret=secret))
                write_config(folder / "keelhaul.toml", config)
                for name in cluster.names:
                    cluster.reload(name)
                    load.wait_until(load.elapsed_s + 1)
            # Only new connections prove the new secret.
            restart_each(cluster, load)
            print(f"done after {load.elapsed_s:.0f} s")
            report = load.report()
    print(report.total, f"repeated or failed: {report.causes}", report.examples, sep="\n")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(scratch))
