"""Once `keelhaul reconfigure` has ended, the nodes are what it said, and stay so."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest
from support.machines import machines_in
from support.reconfiguring import change_to, reconfigure, statuses, voters
from support.waiting import repeating, within

from keelhaul.config.load import load_config
from keelhaul.config.schema import Cluster, split_address
from keelhaul.membership.identity import read_identity

NODES = ["n1", "n2", "n3"]
PATH = "/v1/cluster/nodes"


def body_of(file, **fields):
    return {"nodes": msgspec.to_builtins(load_config(file).nodes), **fields}


@pytest.mark.parametrize(
    "placed",
    [
        {"n1": "a", "n2": "b", "n3": "c"},
        {"n1": "n1", "n2": "b", "n3": "c"},
        {"n1": "n1", "n2": "n3", "n3": "n2"},
        {"n1": "n1", "n2": "b", "n4": "c"},
    ],
    ids=["all", "a majority", "swapped", "beside a change"],
)
def test_a_file_that_puts_a_member_on_another_machine_is_refused(tmp_path, placed):
    with machines_in(tmp_path, 3) as m:
        jobs, file = m.completed("n1", 5), m.file(placed, "new")
        for name, machine in placed.items():
            if not m.alive(machine):
                m.start(machine, name=name, file=file)
        assert within(60, lambda: all(m.call(at, "/healthz")[0] for at in placed.values()))
        refused = reconfigure(m, file, "n1")
        assert refused.returncode == 1 and "where that node does not answer" in refused.stderr
        assert voters(m, "n1") == NODES and statuses(m, "n2", jobs) == {200}


def test_another_spelling_of_a_members_address_is_no_move(tmp_path):
    with machines_in(tmp_path, 2) as m:
        m.completed("n1", 1)
        (file := m.file(["n1", "n2"], "new")).write_text(
            file.read_text().replace(":7500", ":07500")
        )
        done = reconfigure(m, file, "n1")
        assert done.returncode == 0, done.stderr


def test_a_request_begins_a_change_only_from_the_version_that_it_names(tmp_path):
    with machines_in(tmp_path, 1) as m:
        two = change_to(m, ["n1", "n2"], "n1", title="two")
        change_to(m, NODES, "n1")
        for version in -1, 0, 4:
            answer = m.call("n1", PATH, body_of(two, version=version), method="PUT")[1]
            assert (answer["state"], answer["version"], answer["nodes"]) == ("waiting", 8, NODES)

        # One that names no version may be as late as any of those, so it only asks.
        assert m.call("n1", PATH, body_of(two), method="PUT")[1] == answer
        assert not within(3, lambda: voters(m, "n1") != NODES)

        wanted = body_of(two, version=answer["version"])
        assert within(30, lambda: m.call("n1", PATH, wanted, method="PUT")[1]["state"] == "done")
        assert m.children["n3"].wait(35) == 0


def test_a_request_that_was_given_up_at_a_paused_runner_removes_no_node(tmp_path):
    with machines_in(tmp_path, 1) as m:
        m.start_runner("runner")
        m.wait_ready("runner")
        two = change_to(m, ["n1", "n2"], "n1", title="two")
        body = msgspec.json.encode(body_of(two, version=4))
        m.pause("runner")
        with socket.create_connection(split_address(m.api("runner"))) as caller:
            head = f"PUT {PATH} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n"
            caller.sendall(head.encode() + body)
        change_to(m, NODES, "n1")
        m.resume("runner")
        m.wait_ready("runner")
        assert not within(5, lambda: voters(m, "n1") != NODES)


@pytest.mark.heavy
@pytest.mark.parametrize("named", [{"version": 0}, {}], ids=["its version", "no version"])
def test_a_try_on_a_slow_link_removes_no_node(tmp_path, named):
    four, five, lag_s = [*NODES, "n4"], [*NODES, "n4", "n5"], 30
    with machines_in(tmp_path, 3, relays=True) as m, ThreadPoolExecutor() as pool:
        leader, file = m.leader(), m.file(four, "four")
        follower = next(node for node in NODES if node != leader)
        m.start("n4", file=file)
        assert within(60, lambda: m.call("n4", "/healthz")[0] == 200)
        # The follower passes the tries on at once, before it can know that its link is late.
        m.way(follower, leader).lag(lag_s, growth=2)
        tries = []
        for _ in range(30):
            body = body_of(file, **named)
            tries.append(pool.submit(m.call, follower, PATH, body, method="PUT"))
            time.sleep(0.5)
        change_to(m, four, leader, title="four")
        change_to(m, five, leader, title="five")
        assert 504 in {each.result()[0] for each in tries}
        assert not within(lag_s + 5, lambda: not m.alive("n5"))
        assert voters(m, leader) == five
        change_to(m, five, follower, leader, title="five")


@pytest.mark.parametrize("cluster", [Cluster(workers=1), Cluster(workers=3, partitions=2)])
def test_chats_and_waits_finish_at_a_node_that_is_removed(tmp_path, cluster):
    with machines_in(tmp_path, 3, cluster=cluster) as m, ThreadPoolExecutor(12) as pool:

        def chat(number):
            messages = [{"role": "user", "content": f"Chat {number}. Take 12 s."}]
            body = {"model": "auto", "messages": messages, "stream": bool(number % 2)}
            status, reply = m.call("n3", "/v1/chat/completions", body, timeout_s=60)
            is_whole = "[DONE]" in reply if body["stream"] else "choices" in reply
            return "answered" if status == 200 and is_whole else reply

        def wait(number):
            job_id = m.submit("n1", f"Job {number}. Take 12 s.")
            status, job = m.call("n3", f"/v1/jobs/{job_id}?wait=50", timeout_s=60)
            return "answered" if (status, job.get("status")) == (200, "completed") else job

        callers = [pool.submit(call, number) for call in (chat, wait) for number in range(6)]
        requests = m.servers["only"].requests
        assert within(30, lambda: sum(request.method == "POST" for request in requests) >= 12)
        time.sleep(0.5)
        change_to(m, ["n1", "n2"], "n1")
        assert not any(caller.done() for caller in callers)
        assert [caller.result() for caller in callers] == ["answered"] * 12
        assert m.children["n3"].wait(35) == 0


def test_the_same_command_ends_well_after_the_node_that_it_asks_has_been_removed(tmp_path):
    with machines_in(tmp_path, 2) as m:
        file = change_to(m, ["n1"], "n2")
        assert m.children["n2"].wait(35) == 0
        again = m.run("reconfigure", "--config", file, "--url", m.url("n2"), "--patience", 1)
        assert (again.returncode, again.stdout) == (0, "Done. The nodes are n1.\n"), again.stderr


def test_a_cluster_that_only_the_file_names_is_neither_changed_nor_called_done(tmp_path):
    with machines_in(tmp_path, 2) as m:
        for nodes in ["n1", "n2"], ["n1"]:
            file = m.file(nodes, "new")
            asked = m.run("reconfigure", "--config", file, "--url", m.url("gone"), "--patience", 1)
            assert asked.returncode == 1 and "No node answered" in asked.stderr
        assert voters(m, "n1") == ["n1", "n2"]


def test_new_nodes_that_formed_a_cluster_of_their_own_are_never_called_done(tmp_path):
    with machines_in(tmp_path, 1) as m:
        m.completed("n1", 1)
        m.start("x", file=(file := m.file(["x"], "new")))
        m.wait_ready("x")
        refused = reconfigure(m, file, "x")
        assert (refused.returncode, "holds no jobs" in refused.stderr) == (1, True)

        m.completed("x", 1)
        # The command asks either of the two first.
        assert {reconfigure(m, file, "x", "n1").returncode for _ in range(4)} == {1}
        old_id = read_identity(m.folder("n1")).layout.id.hex()
        refused = reconfigure(m, m.file(["x"], "named", cluster=Cluster(id=old_id)), "x")
        assert (refused.returncode, "cluster.id" in refused.stderr) == (1, True)
        assert reconfigure(m, file, "x", "gone").stdout.startswith("Nothing was changed or copied")


def test_a_node_that_returns_after_its_removal_serves_no_wait(tmp_path):
    with machines_in(tmp_path, 3) as m:
        job_id = m.completed("n1", 1)["job-0"]["id"]
        m.kill("n3")
        change_to(m, ["n1", "n2"], "n1")
        with repeating(lambda: m.call("n3", f"/v1/jobs/{job_id}?wait=5")[0], 4, 0.01) as reads:
            m.start("n3")
            assert m.children["n3"].wait(60) == 0
        assert {status for *_, status in reads} == {0, 503}


@pytest.mark.heavy
def test_a_node_that_is_far_away_can_be_added(tmp_path):
    with machines_in(tmp_path, 2, relays=True) as m:
        for node in m.founders:
            m.way(node, "n3").lag(0.5)
            m.way("n3", node).lag(0.5)
        change_to(m, NODES, "n1")
        assert voters(m, "n1") == NODES
