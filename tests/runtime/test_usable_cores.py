import os

import psutil
import pytest

from keelhaul.eventloop.cores import usable_cores, usable_memory_bytes
from keelhaul.local.layout import lay_out
from keelhaul.runtime import process

OLD = "3:memory:/pod\n2:cpu,cpuacct:/pod\n"
QUOTA, PERIOD = "cpu,cpuacct/cpu.cfs_quota_us", "cpu,cpuacct/cpu.cfs_period_us"


@pytest.mark.parametrize(
    ("groups", "files", "cores"),
    [
        ("0::/\n", {"cpu.max": "400000 100000\n"}, 4),
        ("0::/\n", {"cpu.max": "20000 100000\n"}, 1),
        ("0::/\n", {"cpu.max": "9900000 100000\n"}, 64),
        ("0::/a/b\n", {"a/cpu.max": "300000 100000\n", "a/b/cpu.max": "max 100000\n"}, 3),
        (OLD, {QUOTA: "200000\n", PERIOD: "100000\n"}, 2),
        (OLD, {QUOTA: "-1\n", PERIOD: "100000\n"}, 64),
        (None, {}, 64),
    ],
)
def test_a_containers_quota_limits_the_cores(tmp_path, monkeypatch, groups, files, cores):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(64))
    files = {f"sys/fs/cgroup/{name}": text for name, text in files.items()}
    for name, text in (files | ({"proc/self/cgroup": groups} if groups else {})).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    assert usable_cores(tmp_path) == cores


@pytest.mark.parametrize(("nodes", "each"), [(1, 32), (3, 8), (12, 2)])
def test_nodes_on_one_machine_leave_a_share_for_clients(monkeypatch, nodes, each):
    monkeypatch.setattr(process, "usable_cores", lambda: 32)
    config = lay_out(nodes, [], first_port=7000)
    assert process.cores_for(config, config.nodes[0].peer) == each


@pytest.mark.parametrize(
    ("groups", "file"), [("0::/a/b\n", "a/memory.max"), (OLD, "memory/pod/memory.limit_in_bytes")]
)
def test_a_containers_limit_bounds_the_memory(tmp_path, groups, file):
    assert usable_memory_bytes(tmp_path) == psutil.virtual_memory().total
    for name, text in ("proc/self/cgroup", groups), (f"sys/fs/cgroup/{file}", "1000000\n"):
        (tmp_path / name).parent.mkdir(parents=True)
        (tmp_path / name).write_text(text)
    assert usable_memory_bytes(tmp_path) == 1_000_000
