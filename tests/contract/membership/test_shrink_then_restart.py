"""A node that restarts between steps 4 and 5 of runbook 06 waits for ever for the nodes it removed.

The promise: a node becomes ready unaided, and `reconfigure` may be interrupted.
"""

import pytest
from support.machines import machines_in
from support.reconfiguring import change_to

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def story(tmp_path, remaining):
    with machines_in(tmp_path, 3) as m:
        m.completed("n1", 3)
        change_to(m, remaining, "n1")
        for removed in set(m.founders) - set(remaining):
            assert m.children[removed].wait(40) == 0
        m.kill(*m.founders)
        m.start(*m.founders)
        m.wait_ready(*remaining, timeout_s=25)


def test_the_only_remaining_node_gets_ready_after_a_power_loss(tmp_path):
    story(tmp_path, ["n1"])


def test_control_with_two_remaining(tmp_path):
    story(tmp_path, ["n1", "n2"])
