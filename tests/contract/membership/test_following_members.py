"""Nodes, their workers and runners find the members of today, whatever they heard before."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.machines import Machines, machines_in
from support.reconfiguring import change_to, reconfigure, statuses, voters
from support.waiting import within

from keelhaul.config.schema import Cluster

NODES = ["n1", "n2", "n3"]
SOUND = "n4", "n5", "runner"


@pytest.mark.parametrize("cluster", [Cluster(workers=1), Cluster(workers=2)])
def test_added_nodes_count_the_first_node(tmp_path, cluster):
    with machines_in(tmp_path, 1, cluster=cluster) as m:
        change_to(m, NODES, "n1")

        def missing():
            return m.call("n2", "/v1/pool")[1].get("missing_nodes")

        assert within(11, lambda: missing() == []), missing()
        m.kill("n3")
        assert within(11, lambda: missing() == ["n3"]), missing()


def change_while_n3_sleeps(m):
    new = m.file(["n3", "n4", "n5"], "new")
    m.start("n4", "n5", file=new)
    m.start_runner("runner", new)
    m.wait_ready("runner")
    m.pause("n3")
    time.sleep(2)
    done = reconfigure(m, new, "n1")
    assert done.returncode == 0, done.stderr
    m.kill("n1", "n2")
    # Until every link to n3 has closed.
    time.sleep(8)
    m.wait_ready(*SOUND)
    m.completed("n4", 20)


@pytest.mark.heavy
def test_the_majority_serves_after_a_late_node_has_come_and_gone(tmp_path):
    with machines_in(tmp_path, 3, cluster=Cluster(workers=2, partitions=1)) as m:
        change_while_n3_sleeps(m)
        time.sleep(1.05 - time.time() % 1)
        m.resume("n3")
        time.sleep(0.6)
        m.kill("n3")
        time.sleep(10)
        assert {m.post(machine)[0] for machine in SOUND for _ in range(8)} == {202}


@pytest.mark.heavy
def test_running_steps_survive_the_return_of_a_late_node(tmp_path):
    cluster = Cluster(workers=2, partitions=1)
    with machines_in(tmp_path, 3, cluster=cluster) as m, ThreadPoolExecutor(12) as pool:
        change_while_n3_sleeps(m)
        time.sleep(5)

        def chat(number):
            messages = [{"role": "user", "content": f"Chat {number}. Take 10 s."}]
            body = {"model": "auto", "messages": messages, "stream": True}
            return m.call(SOUND[number % 3], "/v1/chat/completions", body, timeout_s=60)[1]

        chats, requests = [pool.submit(chat, n) for n in range(12)], m.servers["only"].requests
        assert within(10, lambda: sum("Chat " in str(r.body) for r in requests) >= 12)
        time.sleep(2.05 - time.time() % 1)
        m.resume("n3")
        assert all("[DONE]" in each.result() for each in chats)


@pytest.mark.heavy
def test_a_node_that_returned_elsewhere_is_found_by_nodes_with_the_old_file(tmp_path):
    with machines_in(tmp_path, 3) as m:
        jobs = m.completed("n1", 10)
        change_to(m, ["n1", "n2"], "n1", title="two")
        assert m.children["n3"].wait(35) == 0
        change_to(m, {"n1": "n1", "n2": "n2", "n3": "moved"}, "n1")
        m.reload("n1")
        assert m.stop("n2") == [0]
        m.start("n2")
        m.wait_ready("n1", "n2", "moved")
        assert m.stop("moved") == [0]
        m.start("moved")
        m.wait_ready("moved")
        assert statuses(m, "moved", jobs) == {200}

        # Its first machine replaces the second, for which the old file is right again.
        m.kill("moved")
        m.start("n3", data=tmp_path / "empty")
        m.wait_ready("n3")
        assert statuses(m, "n3", jobs) == {200}


def test_a_runner_that_missed_a_move_finds_the_nodes_of_its_new_file(tmp_path):
    with Machines(tmp_path) as m:
        m.start("n1", file=m.file(["n1"]))
        m.start_runner("runner", m.file(["n1"], "runner"))
        m.wait_ready("n1", "runner")
        m.pause("runner")
        change_to(m, ["n1", "n2"], "n1", title="both")
        change_to(m, ["n2"], "n2")
        assert m.children["n1"].wait(35) == 0
        m.file(["n2"], "runner")
        m.resume("runner")
        m.reload("runner")
        m.wait_ready("runner", timeout_s=30)
        m.completed("runner", 1)


def test_a_name_that_returned_and_then_got_another_machine_can_be_removed(tmp_path):
    """The new nodes need it to recover, and their file does not list it."""
    with machines_in(tmp_path, 2) as m:
        change_to(m, ["n1"], "n1")
        assert within(30, lambda: not m.alive("n2"))
        shutil.rmtree(m.folder("n2"))
        change_to(m, ["n1", "n2"], "n1")
        m.stop("n2")
        file = m.file({"n1": "n1", "n2": "spare"})
        m.reload("n1")
        m.start("spare", file=file, name="n2")
        m.wait_ready("n1", "spare")
        change_to(m, ["n1", "n3", "n4"], "n1")
        assert voters(m, "n1") == ["n1", "n3", "n4"]


@pytest.mark.parametrize("founders", [2, 3])
def test_a_replaced_machine_is_found_once_the_file_leaves_its_node_out(tmp_path, founders):
    with machines_in(tmp_path, founders) as m:
        if founders < 3:
            change_to(m, NODES, "n1", title="keelhaul")
        m.stop("n3")
        file = m.file({"n1": "n1", "n2": "n2", "n3": "spare"})
        m.reload("n1", "n2")
        m.start("spare", file=file, name="n3")
        m.wait_ready("n1", "n2", "spare")
        m.kill("n1")
        m.start("n1", file=m.file(["n1", "n2", "n4"], "next"))
        m.wait_ready("n1", timeout_s=20)


def test_a_replacement_displaces_a_machine_that_still_runs(tmp_path):
    with machines_in(tmp_path, 3, cluster=Cluster(workers=1, partitions=2)) as m:
        file = m.file({"n1": "n1", "n2": "n2", "n3": "spare"})
        m.reload("n1", "n2")
        m.start("spare", file=file, name="n3")
        m.wait_ready("n1", "n2", "spare", timeout_s=20)
