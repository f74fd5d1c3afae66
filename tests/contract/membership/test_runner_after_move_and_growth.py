"""`repartition` "serves throughout", and after a change of nodes the runners "need no restart"
(runbook 06). So a runner that served before a growth serves after it.

The cluster is moved to new machines as runbook 06 says, which replaces the runner's file but does
not reload it. The runner goes on serving. A later growth then breaks it for good.
"""

import shutil
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.machines import machines_in
from support.reconfiguring import change_to
from support.waiting import within

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def statuses_of_submits(m, machine, count, **fields):
    with ThreadPoolExecutor(8) as threads:
        replies = list(threads.map(lambda _: m.post(machine, **fields), range(count)))
    return Counter((status, reply.get("detail", "")) for status, reply in replies)


def runner_after(tmp_path, *, move):
    with machines_in(tmp_path, 3) as m:
        m.start_runner("r1")
        m.wait_ready("r1")
        nodes = m.founders
        if move:
            nodes = ["x", "y", "z"]
            change_to(m, m.founders + nodes, "n1", title="both")
            new = change_to(m, nodes, "x")
            shutil.copy(new, tmp_path / "keelhaul.toml")
            assert within(40, lambda: not any(map(m.alive, m.founders)))
        m.wait_ready("r1", *nodes)
        assert statuses_of_submits(m, "r1", 20) == {(202, ""): 20}

        m.repartition(4, *nodes)
        time.sleep(20)
        assert statuses_of_submits(m, nodes[0], 20) == {(202, ""): 20}
        return m.call("r1", "/readyz"), statuses_of_submits(m, "r1", 40)


def test_a_runner_serves_after_a_move_and_a_growth(tmp_path):
    ready, submits = runner_after(tmp_path, move=True)
    assert (ready[0], submits) == (200, {(202, ""): 40}), (
        f"20 s after `Done`, expected a ready runner and 40 times 202; got {ready} and {submits}"
    )


def test_control_a_runner_serves_after_a_growth_alone(tmp_path):
    ready, submits = runner_after(tmp_path, move=False)
    assert (ready[0], submits) == (200, {(202, ""): 40})
