"""After `recover`, a step that may use only one model is sent to another.

Promise (docs/api.md, `models`: "The only models that may see its text"; docs/guarantees.md: "A step
runs only on models that were within its bounds when it was accepted").

The cluster has had the model `local` from its start, and `hosted` was added in front of it later.
The first partition's log on the last disk has one flipped bit, a case that runbook 08 lists. The
unfinished jobs of the second partition are recovered, and must still reach only `local`.
"""

import json
import time

import pytest
from support.disk_faults import flip_bit
from support.machines import Machines, unique_answer
from support.recovering import recover
from support.scripted_server import HEAD

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def run(tmp_path, limit, *, damaged):
    holding = [True]

    def answer(body):
        return [HEAD, 600.0] if holding[0] else unique_answer(body)

    models = {"hosted": {"slots": 64}, "local": {"slots": 64}}
    with Machines(tmp_path, answer=answer, models=models, cluster=Cluster(workers=2)) as m:
        m.start("n1", file=m.file(["n1"], models=m.models[1:]))
        m.wait_ready("n1")
        done = m.run("apply", "--config", m.file(["n1"]), "--url", m.url("n1"))
        assert done.returncode == 0, done.stderr
        time.sleep(2)
        for number in range(20):
            body = {"input": "PRIVATE", "steps": [{"instruction": "Reply.", **limit}]}
            assert m.call("n1", "/v1/jobs", body, key=f"job-{number}")[0] == 202
        m.kill("n1")
        holding[0] = False
        if damaged:
            flip_bit(min((m.folder("n1") / "worker-0" / "log").glob("*.segment")), 30)
        print(recover(m, "n1"))
        ids = [job["id"] for job in m.call("n1", "/v1/jobs")[1]["jobs"]]
        assert ids, "the second partition's jobs were not recovered"
        time.sleep(8)
        ran_on = [m.call("n1", f"/v1/jobs/{id}")[1]["steps"][0].get("model") for id in ids]
        leaked = [r for r in m.servers["hosted"].requests if "PRIVATE" in json.dumps(r.body)]
        assert not leaked, (
            f"steps with {limit} must never reach `hosted`, but its server got {len(leaked)} "
            f"requests with their text. The {len(ids)} recovered jobs ran on {ran_on}"
        )


@pytest.mark.parametrize("limit", [{"models": ["local"]}, {"min_model": "local"}], ids=str)
def test_a_recovered_step_reaches_only_its_own_models(tmp_path, limit):
    run(tmp_path, limit, damaged=True)


def test_control_with_the_first_log_intact(tmp_path):
    run(tmp_path, {"models": ["local"]}, damaged=False)
