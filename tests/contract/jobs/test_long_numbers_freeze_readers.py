"""Hundreds of `skip_if` tests of one output must not hold a node up."""

import threading
import time

import pytest
from support.bystander import capped_machines

pytestmark = pytest.mark.heavy


def check(folder, member):
    output = '{"a": [' + ",".join([member] * 240) + "]}"
    with capped_machines(folder, nodes=3) as m:
        given = [{"name": "big", "output": output}, {"name": "little", "output": "x"}]
        path = f"/v1/jobs/{m.submit('n1', steps=given, open=True)}"
        m.call("n1", f"{path}?wait=5")
        test = {"step": "big", "field": "a", "equals": [1], "use": "little"}
        step = {"needs": ["little"], "prompt": "Hi", "for_each": {"items": [1]}, "skip_if": test}
        body = {"after": 2, "steps": [step] * 254, "close": True}
        threading.Thread(target=m.call, args=("n1", f"{path}/steps", body)).start()
        silences, failed = m.survey(30)
        began = time.monotonic()
        status, job = m.call("n1", path, timeout_s=30)
        read_s = time.monotonic() - began
    assert max(silences) < 4 and not any(failed), f"silent for {silences} s, chats: {failed}"
    assert (status, job["status"]) == (200, "completed") and read_s < 4


def test_a_member_of_long_numbers_stops_no_node(tmp_path):
    check(tmp_path, "9" * 4300)


@pytest.mark.control
def test_control_the_same_digits_as_strings(tmp_path):
    check(tmp_path, '"' + "9" * 4298 + '"')
