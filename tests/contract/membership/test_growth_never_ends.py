"""A `repartition` that has begun finishes. `reconfigure` works with a minority dead.

The new partition's port is closed between the machines at first: no relay leads there.
"""

import shutil
import subprocess
import time
from contextlib import suppress
from itertools import combinations, product

import pytest
from support.machines import machines_in
from support.open_bugs import open_bug

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def command(m, *words, timeout_s):
    try:
        done = m.run(*words, "--url", m.url("n1"), timeout_s=timeout_s)
    except subprocess.TimeoutExpired as late:
        return f"After {timeout_s} s: {late.stderr}"
    return done.stdout + done.stderr


def check(folder, *, restarted=(), emptied=(), stopped=()):
    with machines_in(folder, 3, relays=True) as m:
        m.completed("n1", 3)
        # Until it has begun, or has been refused.
        while "the membership changed" not in m.log("n1"):
            if "Error" in command(m, "repartition", "--partitions", 2, timeout_s=6):
                break
        for node in (*restarted, *emptied):
            m.stop(node)
            if node in emptied:
                shutil.rmtree(m.folder(node))
            m.start(node)
            m.wait_ready(*m.founders)
            time.sleep(2)
        m.stop(*stopped)
        for a, b in product(m.founders, repeat=2):
            with suppress(OSError):
                m._relay((m.host(b), 7501), m._offset(a), a, b)
        said = command(m, "repartition", "--partitions", 2, timeout_s=40)
        if stopped:
            # A fix may have called the growth off. Either way the node can be taken out.
            file = m.file([node for node in m.founders if node not in stopped], "fewer")
            said = command(m, "reconfigure", "--config", file, timeout_s=40)
        assert "Done" in said, f"{said} Warnings: {m.warnings('n1')}"


def test_a_growth_ends_after_two_nodes_were_replaced_in_turn(tmp_path):
    check(tmp_path, emptied=("n3", "n2"))


def test_a_stopped_node_can_be_removed_after_a_planned_restart(tmp_path):
    check(tmp_path, restarted=("n2",), stopped=("n3",))


def test_control_restarts_alone(tmp_path):
    check(tmp_path, restarted=("n3", "n2"))


def open_new_ports(m, pairs):
    """Their ways are apart from the first partition's, under the names "new n1" and so on."""
    for a, b in pairs:
        m._relay((m.host(b), 7501), m._offset(a), f"new {a}", f"new {b}")


def test_one_closed_way_between_followers_is_named_and_nothing_begins(tmp_path):
    with machines_in(tmp_path, 3, relays=True) as m:
        closed = a, b = tuple(sorted(set(m.founders) - {m.leader()}))
        open_new_ports(m, set(product(m.founders, repeat=2)) - {closed})
        said = command(m, "repartition", "--partitions", 2, timeout_s=40)
        assert f"{a} cannot reach {b} at {m.host(b)}:7501. Nothing was changed." in said
        assert "the membership changed" not in m.log("n1")
        open_new_ports(m, [closed])
        m.repartition(2, "n1")


def ask(m):
    return m.call("n1", "/v1/cluster/partitions", {"partitions": 2}, method="PUT")


def test_one_request_is_enough_although_the_trial_outlasts_it(tmp_path):
    with machines_in(tmp_path, 3, relays=True) as m:
        status, growth = ask(m)
        assert status == 200 and "cannot reach" in growth["waiting_for"]
        open_new_ports(m, product(m.founders, repeat=2))
        time.sleep(12)
        assert ask(m)[1]["state"] == "done"


def test_a_request_after_a_refusal_has_all_its_time_again(tmp_path):
    with machines_in(tmp_path, 3, relays=True) as m:
        assert "cannot reach" in command(m, "repartition", "--partitions", 2, timeout_s=40)
        time.sleep(8.5)
        assert ask(m)[0] == 200
        open_new_ports(m, product(m.founders, repeat=2))
        m.repartition(2, "n1")


@open_bug("C145", "Warnings:", always=False)
def test_a_growth_ends_although_its_port_closed_just_after_the_trial(tmp_path):
    with machines_in(tmp_path, 3, relays=True) as m:
        open_new_ports(m, product(m.founders, repeat=2))
        leader, body = m.leader(), {"partitions": 2}
        for node in set(m.founders) - {leader}:
            m.way(leader, node).lag(0.3)
        while m.call(leader, "/v1/cluster/partitions", body, method="PUT")[1]["waiting_for"]:
            pass
        m.cut(*combinations([f"new {node}" for node in m.founders], 2))
        time.sleep(3)
        for node in "n3", "n2":
            m.stop(node)
            shutil.rmtree(m.folder(node))
            m.start(node)
            m.wait_ready(*m.founders)
        m.mend()
        said = command(m, "repartition", "--partitions", 2, timeout_s=40)
        assert "Done" in said, f"{said} Warnings: {m.warnings('n1')}"
