import os
import re

import pytest
from support.machines import Machines
from support.waiting import within


@pytest.mark.parametrize("killed", [[], ["n2"], ["n1", "n2"]])
def test_up_exits_0_only_if_no_node_failed(tmp_path, killed):
    with Machines(tmp_path) as m:
        m.spawn("up", ["up", "--config", m.file(["n1", "n2"]), "--data", tmp_path / "data"])
        assert within(60, lambda: "is ready" in m.log("up"))
        for name in killed:
            os.kill(int(re.search(rf"{name}: .* pid (\d+)", m.log("up"))[1]), 9)
            assert within(10, lambda name=name: f"Node {name} ended" in m.log("up"))
        if len(killed) < 2:
            m.children["up"].signal(15)
        assert m.children["up"].wait(35) == bool(killed)
