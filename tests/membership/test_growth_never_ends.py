"""A `repartition` that has begun finishes. `reconfigure` works with a minority dead.

The new partition's port is closed between the machines at first: no relay leads there.
"""

import shutil
import subprocess
import time
from contextlib import suppress
from itertools import product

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


@open_bug("C145", "Warnings:", always=False)
def test_a_growth_ends_after_two_nodes_were_replaced_in_turn(tmp_path):
    check(tmp_path, emptied=("n3", "n2"))


@open_bug("C145", "Warnings:", always=False)
def test_a_stopped_node_can_be_removed_after_a_planned_restart(tmp_path):
    check(tmp_path, restarted=("n2",), stopped=("n3",))


def test_control_restarts_alone(tmp_path):
    check(tmp_path, restarted=("n3", "n2"))
