"""An overload is refused with `busy`, also where machines are 80 ms apart, there and back."""

from concurrent.futures import ThreadPoolExecutor
from itertools import permutations

import pytest
from support.machines import machines_in

CALLERS = 200


@pytest.mark.heavy
def test_callers_with_one_key_are_all_told_busy(tmp_path):
    cluster = machines_in(tmp_path, 3, models={"only": {"slots": 1}}, relays=True)
    with cluster as m, ThreadPoolExecutor(CALLERS) as threads:
        m.start_runner("r1")
        m.wait_ready("r1")
        m.completed("n1", 2, "Take 1 s.")
        for _ in range(100):
            m.post("n1", "Take 60 s.", steps=8)
        for ends in permutations([*m.founders, "r1"], 2):
            m.way(*ends).lag(0.04)

        def submit(number):
            node = m.founders[number % 3]
            return m.post(node, "Take 60 s.", "nightly", steps=8, deadline_s=5)[1].get("code")

        assert set(threads.map(submit, range(CALLERS))) == {"busy"}
