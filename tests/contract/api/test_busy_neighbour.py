"""One tenant keeps a node's API as busy as it can, while another has many jobs in flight."""

import http.client
import json
import os
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from support.machines import job, machines_in
from support.scripted_server import HEAD
from support.waiting import repeating, within

from keelhaul.config.schema import Cluster, Key

# Small, but slow to decode and encode.
COSTLY = {"input": "Hi", "steps": [{"output": "x"}], "metadata": {"v": [[[[[[[[]]]]]]]] * 6000}}
LARGE = {"input": os.urandom(3_500_000).hex(), "steps": [{"output": "x"}]}


def status_of(address, method, path, body=None):
    """It parses nothing, which would keep this process busier than the node."""
    with closing(http.client.HTTPConnection(address, timeout=15)) as link:
        link.request(method, path, body, {"Authorization": "Bearer busy"})
        (response := link.getresponse()).read()
        return response.status


@pytest.mark.heavy
@pytest.mark.parametrize(
    ("load", "where"),
    [("reads", "n1"), ("reads", "runner"), ("uploads", "n1")],
)
def test_the_busy_tenant_gives_way(tmp_path, load, where):
    def call(tenant, machine, path, body=None):
        return machines.call(machine, path, body, headers={"Authorization": f"Bearer {tenant}"})

    def submit(_=None):
        """The cause of its refusal, if any."""
        status, reply = call("calm", "n1", "/v1/jobs", job(deadline_s=900))
        return None if status == 202 else str(reply)

    keys, models = tuple(Key(name, name) for name in ("busy", "calm")), {"only": {"slots": 2048}}
    with machines_in(
        tmp_path,
        1,
        keys=keys,
        cluster=Cluster(workers=1, secret=os.urandom(16).hex()),
        models=models,
        answer=lambda _: [HEAD, 60.0],
    ) as machines:
        if where == "runner":
            machines.start_runner("runner")
            machines.wait_ready("runner")
        with ThreadPoolExecutor(4) as threads:
            assert set(threads.map(submit, range(200))) == {None}
        if load == "reads":
            request = ["GET", f"/v1/jobs/{call('busy', 'n1', '/v1/jobs', COSTLY)[1]['id']}"]
        else:
            request = [
                "POST",
                "/v1/jobs",
                json.dumps(LARGE),
            ]
        with (
            repeating(lambda: status_of(machines.api(where), *request), threads=48) as busy,
            repeating(submit, pause_s=0.05) as calm,
        ):
            assert within(60, lambda: len(calm) >= 80)
    assert Counter(refusal for *_, refusal in calm) == {None: len(calm)}
    assert any(status in (200, 202) for *_, status in busy)
