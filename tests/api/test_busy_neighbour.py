"""One tenant keeps a node's API as busy as it can, while another has many jobs in flight."""

import os
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.machines import job, machines_in
from support.scripted_server import HEAD
from support.waiting import repeating, within

from keelhaul.config.schema import Key

# Small, but slow to decode and encode.
COSTLY = {"input": "Hi", "steps": [{"output": "x"}], "metadata": {"v": [[[[[[[[]]]]]]]] * 6000}}


@pytest.mark.heavy
@pytest.mark.parametrize(
    ("load", "where"),
    [("reads", "n1"), ("reads", "runner"), ("uploads", "n1"), ("uploads", "runner")],
)
def test_the_busy_tenant_gives_way(tmp_path, load, where):
    def call(tenant, machine, path, body=None):
        return machines.call(machine, path, body, headers={"Authorization": f"Bearer {tenant}"})

    def submit(_=None):
        return call("calm", "n1", "/v1/jobs", job(deadline_s=900))[0]

    keys, models = (Key("busy", "busy"), Key("calm", "calm")), {"only": {"slots": 2048}}
    with machines_in(
        tmp_path, 1, keys=keys, models=models, answer=lambda _: [HEAD, 60]
    ) as machines:
        if where == "runner":
            machines.start_runner("runner")
            machines.wait_ready("runner")
        with ThreadPoolExecutor(4) as threads:
            assert set(threads.map(submit, range(200))) == {202}
        if load == "reads":
            request = [f"/v1/jobs/{call('busy', 'n1', '/v1/jobs', COSTLY)[1]['id']}"]
        else:
            request = ["/v1/jobs", COSTLY | {"input": os.urandom(500_000).hex()}]
        with (
            repeating(lambda: call("busy", where, *request)[0], threads=48) as busy,
            repeating(submit, pause_s=0.05) as calm,
        ):
            assert within(60, lambda: len(calm) >= 80)
    assert Counter(status for *_, status in calm) == {202: len(calm)}
    assert sum(status in (200, 202) for *_, status in busy) > 20
