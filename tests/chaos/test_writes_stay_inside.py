"""A node changes no file outside its folder, as its system calls show."""

import re
import shutil
import signal

import psutil
import pytest

from keelhaul.client import Client, Step
from keelhaul.local.cluster import LocalCluster
from keelhaul.local.layout import lay_out, write_config
from keelhaul.local.processes import KEELHAUL
from keelhaul.sim.servers.pool import LocalPool
from keelhaul.sim.servers.spec import PoolSpec

CHANGES_A_FILE = re.compile(r"O_WRONLY|O_RDWR|O_CREAT|^\d+ +(mkdir|rename|unlink|link|symlink)")


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_a_node_writes_only_inside_its_folder(tmp_path):
    trace, spec = tmp_path / "trace", PoolSpec.sized(3, speed=50)
    strace = ["strace", "-f", "--seccomp-bpf", "-y", "-e", "trace=%file", "-o", str(trace)]
    config = write_config(tmp_path / "keelhaul.toml", lay_out(1, spec.models()))
    cluster = LocalCluster(config, tmp_path / "data", command=[*strace, *KEELHAUL])
    with LocalPool(spec), cluster:
        cluster.start()
        cluster.wait_ready()
        with Client(cluster.urls) as client:
            job = client.run("Why?", [Step(instruction="Answer.")], tags=["t"])
            client.feedback(job.id, correct=True)
            client.report()
            client.delete(job.id)
        [child] = cluster.children.values()
        psutil.Process(child.pid).children()[0].send_signal(signal.SIGTERM)
        child.wait(30)
    writes = [line for line in trace.read_text().splitlines() if CHANGES_A_FILE.search(line)]
    assert writes
    # Python itself caches compiled modules where it may.
    own = str(cluster.folder(cluster.names[0])), "__pycache__", '"/dev/null"'
    assert [line for line in writes if not any(part in line for part in own)] == []
