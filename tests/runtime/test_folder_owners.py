"""An operator's commands often run as root, and the service does not."""

import os
import tempfile
from contextlib import contextmanager
from pathlib import Path

import pytest
from support.machines import machines_in
from support.waiting import within

from keelhaul.membership.data_folder import require_own_or_empty
from keelhaul.membership.identity import CannotStart

SERVICE = 4321
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


@pytest.fixture
def m():
    """One stopped node whose folder is the service's, and the backup `saved`."""
    with tempfile.TemporaryDirectory() as top, machines_in(Path(top), 1) as m:
        m.completed("n1", 3)
        assert m.stop("n1") == [0]
        Path(top).chmod(0o711)
        for path in tree(m.folder("n1")):
            os.chown(path, SERVICE, SERVICE)
        assert m.run("backup", "--data", m.folder("n1"), "--to", m.root / "saved").returncode == 0
        yield m


def tree(folder):
    return [folder, *folder.rglob("*")]


def owners(folder):
    return {path.stat().st_uid for path in tree(folder)}


@contextmanager
def as_the_service():
    os.seteuid(SERVICE)
    try:
        yield
    finally:
        os.seteuid(0)


def test_root_restores_into_the_services_folder_for_the_service(m):
    (data := m.root / "restored").mkdir()
    os.chown(data, SERVICE, SERVICE)
    assert m.run("restore", "--from", m.root / "saved", "--data", data).returncode == 0
    assert owners(data) == {SERVICE}
    assert m.run("recover", "--data", data, "--from", m.folder("n1")).returncode == 0
    assert owners(data) == owners(m.folder("n1")) == {SERVICE}


def test_a_node_that_runs_as_root_in_another_users_folder_starts_on_what_root_restored(m):
    (data := m.root / "restored").mkdir()
    os.chown(data, SERVICE, SERVICE)
    assert m.run("restore", "--from", m.root / "saved", "--data", data).returncode == 0
    assert m.run("recover", "--data", data).returncode == 0
    for _ in range(2):
        m.start("n1", data=data)
        assert within(30, lambda: m.is_ready("n1") or not m.alive("n1"))
        assert m.stop("n1") == [0]
    with as_the_service(), pytest.raises(CannotStart, match="chown"):
        require_own_or_empty(data)


def test_root_cannot_run_a_node_on_the_services_folder(m):
    words = "--config", m.root / "keelhaul.toml", "--name", "n1", "--data", m.folder("n1")
    done = m.run("node", *words, "--vouch", timeout_s=15)
    assert done.returncode == 1
    assert f"as user {SERVICE}" in done.stderr
    assert owners(m.folder("n1")) == {SERVICE}


def test_a_file_of_roots_is_not_taken_for_damage(m):
    data = m.folder("n1")
    (data / "lost+found").mkdir(mode=0o700)
    with as_the_service():
        require_own_or_empty(data)
    for name in "identity", "worker-0/log/manifest", "worker-0/archive":
        os.chown(data / name, 0, 0)
        with as_the_service(), pytest.raises(CannotStart, match=f"{name}.*chown"):
            require_own_or_empty(data)
        os.chown(data / name, SERVICE, SERVICE)
