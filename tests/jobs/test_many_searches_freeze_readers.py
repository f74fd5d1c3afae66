"""Hundreds of `skip_if.contains` tests of one step's items must not hold a node up."""

import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.bystander import capped_machines
from support.waiting import within

from keelhaul.jobs.request import ForEach, SkipIf, StepRequest
from keelhaul.jobs.steps import first_objection

TEXT = "".join(random.Random(1).choices("ab ", k=70_000))


@pytest.mark.heavy
def test_searches_of_a_whole_array_stop_no_node(tmp_path):
    with capped_machines(tmp_path, answer=lambda sent: TEXT if "Write" in sent else "OK.") as m:
        big = {"name": "big", "prompt": "Write {{item}}.", "for_each": {"items": list(range(256))}}
        given = [big, {"name": "little", "output": "x"}]
        path = f"/v1/jobs/{m.submit('n1', steps=given, open=True)}"
        assert within(60, lambda: m.call("n1", f"{path}?from_step=1")[1].get("waiting"))
        step = {"needs": ["little"], "prompt": "Hi", "for_each": {"items": [1]}}

        def append(different):
            texts = [TEXT[n % different :][:30][::-1] for n in range(254)]
            tests = [{"step": "big", "use": "little", "contains": text} for text in texts]
            body = {"after": 2, "steps": [step | {"skip_if": test} for test in tests]}
            return m.call("n1", f"{path}/steps", body | {"close": True}, timeout_s=30)[0]

        with ThreadPoolExecutor(1) as thread:
            statuses = thread.map(append, [254, 32])
            silences, failed = m.survey(6)
    assert max(silences) < 4 and not any(failed), f"silent for {silences} s, chats: {failed}"
    assert [status // 100 for status in statuses] == [4, 2]


@pytest.mark.parametrize(("tested", "place"), [("items", 32), ("alias", 32), ("plain", None)])
def test_only_searches_of_items_are_limited(tested, place):
    earlier = [
        StepRequest(name="items", for_each=ForEach((1,))),
        StepRequest(name="alias", skip_if=SkipIf("items", "items", starts_with="[")),
        StepRequest(name="plain"),
    ]
    steps = [StepRequest(skip_if=SkipIf(tested, "plain", contains=str(n))) for n in range(200)]
    assert (first_objection(steps, earlier) or [None])[0] == place
