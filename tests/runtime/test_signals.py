"""Signals at awkward moments, and workers that do not stop."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest
from support.machines import Machines, machines_in
from support.scripted_server import DONE, END, HEAD, delta, finish, framed
from support.waiting import within

from keelhaul.config.schema import Cluster

# A node is ready once its first worker is, if the second keeps no partition.
SPARE_WORKER = Cluster(workers=2, partitions=1)
# Holds a starting worker in the callback that follows an import, where exceptions are discarded.
SLOW_START = """
import os, sys, time

def hold(frame, event, _):
    is_callback = frame.f_code.co_name == "cb" and "importlib" in frame.f_code.co_filename
    if event == "call" and is_callback and "keelhaul.consensus" in sys.modules:
        sys.setprofile(None)
        open(os.environ["HELD"], "w").close()
        time.sleep(5)

if "--worker" in sys.orig_argv:
    sys.setprofile(hold)
"""


def second_worker(m):
    def find():
        children = psutil.Process(m.children["n1"].pid).children()
        return next((child for child in children if "--worker" in child.cmdline()), None)

    worker = within(30, find)
    assert worker is not None
    return worker


def is_gone(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


@pytest.mark.parametrize("target", ["the node", "the worker"])
def test_sigterm_while_a_worker_imports_ends_the_node(tmp_path, target):
    (tmp_path / "sitecustomize.py").write_text(SLOW_START)
    with Machines(tmp_path, cluster=SPARE_WORKER) as m:
        env = {"PYTHONPATH": str(tmp_path), "HELD": str(tmp_path / "held")}
        m.start("n1", file=m.file(["n1"]), env=env)
        assert within(60, (tmp_path / "held").exists)
        os.kill(second_worker(m).pid if target == "the worker" else m.children["n1"].pid, 15)
        assert m.children["n1"].wait(31) == 0
        assert "in time" not in m.log("n1")


def test_sigterm_to_one_worker_stops_the_whole_node(tmp_path):
    with machines_in(tmp_path, 1, cluster=Cluster(workers=2)) as m:
        second_worker(m).terminate()
        assert m.children["n1"].wait(30) == 0
        assert "in time" not in m.log("n1")


@pytest.mark.heavy
def test_a_worker_that_hangs_holds_up_no_exit(tmp_path):
    with machines_in(tmp_path, 1, cluster=Cluster(workers=2)) as m:
        (worker := second_worker(m)).suspend()
        began = time.monotonic()
        m.children["n1"].signal(signal.SIGTERM)
        assert within(31, lambda: not m.alive("n1"))
        assert (m.children["n1"].exit_code, time.monotonic() - began < 30) == (0, True)
        assert within(5, lambda: is_gone(worker))


def test_reloads_while_a_worker_starts_end_nothing(tmp_path):
    with Machines(tmp_path, cluster=SPARE_WORKER) as m:
        m.start("n1", file=m.file(["n1"]))
        assert within(60, lambda: m.call("n1", "/healthz")[0] == 200)
        until = time.monotonic() + 4
        while time.monotonic() < until and m.alive("n1"):
            os.killpg(m.children["n1"].pid, signal.SIGHUP)
            time.sleep(0.01)
        m.wait_ready("n1")
        assert not is_gone(second_worker(m))
        assert m.stop("n1") == [0]


@pytest.mark.heavy
def test_a_node_whose_change_was_just_called_off_obeys_sigterm(tmp_path):
    with machines_in(tmp_path, 3) as m, ThreadPoolExecutor() as pool:
        new = m.file([*m.founders, "n4", "n5"], "new")
        m.start("n4", "n5", file=new)
        assert within(60, lambda: all(m.call(n, "/healthz")[0] == 200 for n in ("n4", "n5")))
        m.spawn("operator", ["reconfigure", "--config", new, "--url", m.url("n1")])
        while "joined the cluster" not in m.log("n4"):
            assert m.alive("operator")
            time.sleep(0.005)
        m.kill("n4", "operator")
        m.wait_ready("n5")
        # An open wait makes the node drain for long enough.
        pool.submit(m.call, "n5", "/v1/ended?wait=100", timeout_s=100)
        assert within(40, lambda: "called off" in m.log("n5"))
        assert m.stop("n5") == [0]


def test_a_workers_schema_checker_does_not_hold_up_a_stop(tmp_path):
    def answer(_):
        return [HEAD, framed(delta('{"ok": true}') + finish() + DONE) + END]

    schema = {"type": "json_schema", "json_schema": {"name": "a", "schema": {"type": "object"}}}
    body = {"input": "A question.", "steps": [{"response_format": schema}]}
    with machines_in(tmp_path, 1, answer=answer, cluster=Cluster(workers=2, partitions=1)) as m:
        children = psutil.Process(m.children["n1"].pid).children()
        # It is the spare one, so it runs the jobs.
        (worker,) = [child for child in children if "--worker" in child.cmdline()]
        assert [f for f in worker.open_files() if f.path.endswith("lock")]
        while not worker.children():
            path = "/v1/jobs/" + m.call("n1", "/v1/jobs", body)[1]["id"]
            assert m.call("n1", f"{path}?wait=10")[1]["status"] == "completed"
        assert not [f for f in worker.children()[0].open_files() if f.path.endswith("lock")]
        began_at = time.monotonic()
        assert m.stop("n1") == [0]
        assert time.monotonic() - began_at < 8
