"""A disk may be mounted, or a folder copied in, only after its node has started."""

import asyncio
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace
from support.machines import Machines, machines_in
from support.reconfiguring import statuses, why_unready
from support.stored_jobs import only_archived
from support.waiting import within

from keelhaul.config.error import ConfigError
from keelhaul.config.paths import anchored
from keelhaul.config.schema import Cluster, Config, Key, Node
from keelhaul.membership.data_folder import settle_in
from keelhaul.membership.formation import Formation
from keelhaul.membership.identity import ClusterLayout, Identity, read_identity


def contents(folder):
    return {p.relative_to(folder): p.read_bytes() for p in folder.rglob("*") if p.is_file()}


def mount(disk, folder):
    folder.rename(folder.with_suffix(".hidden"))
    disk.rename(folder)


def copy_in(disk, folder):
    shutil.copytree(disk, folder, dirs_exist_ok=True)


@pytest.mark.parametrize("arrive", [mount, copy_in])
def test_a_disk_that_arrives_while_its_node_waits_is_not_taken_for_empty(tmp_path, arrive):
    with machines_in(tmp_path, 2) as m:
        jobs, folder = m.completed("n1", 3), m.folder("n1")
        m.kill("n1", "n2")
        cluster = Cluster(workers=1, id=re.search(r'"cluster":"(\w+)"', m.log("n1"))[1])
        m.file(m.founders, cluster=cluster)
        saved = contents(disk := folder.rename(tmp_path / "disk"))
        m.start("n1")
        assert within(30, lambda: "cluster.id" in why_unready(m, "n1"))
        arrive(disk, folder)
        m.start("n2")
        assert within(30, lambda: not m.alive("n1") or m.is_ready("n1"))
        assert contents(folder) == saved
        assert "changed since this node started" in m.log("n1")
        m.start("n1")
        m.wait_ready("n1", "n2")
        assert statuses(m, "n1", jobs) == {200}


def test_a_node_stops_at_once_when_a_disk_is_mounted_under_it(tmp_path):
    with machines_in(tmp_path, 1, cluster=Cluster(workers=2)) as m:
        m.completed("n1", 3)
        m.kill("n1")
        saved = contents(disk := m.folder("n1").rename(tmp_path / "disk"))
        m.start("n1")
        m.wait_ready("n1")
        m.completed("n1", 3)
        mount(disk, m.folder("n1"))
        assert within(10, lambda: not m.alive("n1"))
        assert contents(m.folder("n1")) == saved


@pytest.mark.parametrize(
    "act", ["write_text('new')", "unlink()", "rename(data / 'moved')", "touch()"]
)
def test_nothing_is_done_to_another_folder_before_the_next_look(tmp_path, act):
    for name in "data", "disk":
        (tmp_path / name).mkdir()
        (tmp_path / name / "lock").touch()
    (tmp_path / "disk" / "file").write_text("old")
    script = f"""
import os, pathlib
from keelhaul.runtime import folder_guard
folder_guard._LOOK_S = 60
folder_guard.guard_folder(data := pathlib.Path("data"))
os.system("mv data hidden && mv disk data")
(data / "file").{act}
"""
    assert subprocess.run([sys.executable, "-c", script], cwd=tmp_path, check=False).returncode == 1
    assert {path.name: path.read_text() for path in (tmp_path / "data").iterdir()} == {
        "lock": "",
        "file": "old",
    }


async def test_an_identity_that_reads_again_as_its_node_joins_ends_nothing(tmp_path):
    config = Config((Node("n1", "a:1", "a:2"), Node("n2", "b:1", "b:2")), ())
    blank = Identity.blank("n1", config)
    member = replace(blank, layout=ClusterLayout(b"cluster", 1, ()))
    formation = Formation(tmp_path, replace(blank, orphaned=True), lambda: config)
    formation._wait = AsyncMock(return_value=replace(member, disk_id=b"new"))
    member.save(tmp_path)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(formation.run(), 0.3)
    assert read_identity(tmp_path) == member


def test_a_node_goes_on_when_only_its_working_folder_is_removed(tmp_path):
    (tmp_path / "data").mkdir()
    (tmp_path / "data" / "lock").touch()
    (tmp_path / "release").mkdir()
    program = """
import os, pathlib
from keelhaul.runtime.folder_guard import guard_folder
guard_folder(data := pathlib.Path("../data"))
os.rmdir(os.getcwd())
(data / "saved").write_text("yes")
"""
    subprocess.run([sys.executable, "-c", program], cwd=tmp_path / "release", check=True)
    assert (tmp_path / "data" / "saved").read_text() == "yes"


def test_ended_jobs_are_read_without_a_working_folder(tmp_path, monkeypatch):
    with Machines(tmp_path) as machines, ThreadPoolExecutor(16) as pool:
        (release := tmp_path / "release").mkdir()
        with monkeypatch.context() as patch:
            patch.chdir(release)
            machines.start("n1", file=machines.file(["n1"]), data="../data-n1")
        machines.wait_ready("n1")
        release.rmdir()
        jobs = only_archived(machines, ["n1"], 30).values()
        paths = [p for job in jobs for p in (f"/v1/jobs/{job['id']}", "/v1/jobs", "/v1/report")]
        assert set(pool.map(lambda path: machines.call("n1", path)[0], paths * 10)) == {200}


def test_a_node_and_a_runner_reload_their_file_without_a_working_folder(tmp_path, monkeypatch):
    with Machines(tmp_path, cluster=Cluster(workers=2, secret="s" * 32)) as m:
        m.file(["n1"], keys=(Key("file:token"),))
        (tmp_path / "token").write_text("a" * 32)
        (release := tmp_path / "release").mkdir()
        with monkeypatch.context() as patch:
            patch.chdir(release)
            m.start("n1", file="../keelhaul.toml", data="../data-n1")
            m.start_runner("r1", file="../keelhaul.toml")
        m.wait_ready("n1", "r1")
        release.rmdir()
        m.token = "b" * 32
        (tmp_path / "token").write_text(m.token)
        m.reload("n1", "r1")
        assert within(10, lambda: all(m.call(at, "/v1/jobs")[0] == 200 for at in ["n1", "r1"] * 5))


def test_a_node_starts_itself_again_without_a_working_folder(tmp_path, monkeypatch):
    with machines_in(tmp_path, 2) as m:
        jobs = m.completed("n1", 1)
        m.stop("n1", "n2")
        saved = (identity := m.folder("n1") / "identity").rename(tmp_path / "identity")
        (release := tmp_path / "release").mkdir()
        with monkeypatch.context() as patch:
            patch.chdir(release)
            m.start("n1", file="../keelhaul.toml", data="../data-n1")
        assert within(30, lambda: "waits for" in why_unready(m, "n1"))
        release.rmdir()
        saved.rename(identity)
        assert within(10, lambda: "can be read again" in m.log("n1"))
        m.start("n2")
        m.wait_ready("n1", "n2", timeout_s=20)
        assert statuses(m, "n1", jobs) == {200}


def test_an_anchored_path_keeps_the_links_that_it_does_not_leave(tmp_path, monkeypatch):
    (tmp_path / "releases" / "1").mkdir(parents=True)
    (tmp_path / "current").symlink_to("releases/1")
    monkeypatch.chdir(tmp_path)
    assert anchored(Path("current/data")) == tmp_path / "current" / "data"
    assert anchored(Path("current/bin/../data")) == tmp_path / "current" / "data"
    assert anchored(Path("current/../../current")) == tmp_path / "current"
    monkeypatch.chdir("current")
    (tmp_path / "releases" / "1").rmdir()
    with pytest.raises(ConfigError, match="working folder"):
        anchored(Path("data"))


def test_a_node_that_joins_afresh_keeps_what_a_cut_repartition_left(tmp_path):
    for name in "worker-1", "split-4/worker-0", "split-4/worker-1", "split-4/worker-3":
        (tmp_path / name).mkdir(parents=True)
        (tmp_path / name / "jobs").write_text(name)
    before = sorted(contents(tmp_path).values())
    blank = Identity.blank("n1", Config((Node("n1", "a:1", "a:2"),), ()))
    settle_in(tmp_path, replace(blank, layout=ClusterLayout(b"cluster", 2, ())))
    assert sorted(p.read_bytes() for p in tmp_path.glob("worker-[01].damaged-*/jobs")) == before
    assert not (tmp_path / "split-4").exists()
