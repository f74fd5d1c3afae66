"""`keelhaul submit` sends a file whose jobs are valid, and no part of one that no cluster would
take.

docs/client.md, Commands: "`submit` checks a whole JSON or JSON Lines file before it sends any job".
docs/agent-jobs.md: `output_from` is a field "on a job or workflow".
"""

import json
import os

import pytest
from PIL import Image
from support.machines import machines_in

from keelhaul.config.schema import Workflow
from keelhaul.jobs.request import StepRequest

REVIEW = Workflow(
    "review", (StepRequest("Solve.", name="solve"), StepRequest("Check.", name="check"))
)
FROM_A_STEP = {"workflow": "review", "input": "while True: pass", "output_from": "solve"}
PLAIN = {"input": "A question.", "steps": [{"instruction": "Answer."}]}


@pytest.fixture
def m(tmp_path):
    models = {"only": {"inputs": ("text", "image"), "context_tokens": 10_000_000}}
    with machines_in(tmp_path, 1, models=models, workflows=(REVIEW,)) as m:
        yield m


def submit(m, jobs, *options):
    """The command's outcome, and how many jobs the cluster then has."""
    (path := m.root / "jobs.jsonl").write_text("".join(f"{json.dumps(job)}\n" for job in jobs))
    done = m.run("submit", path, "--url", m.url("n1"), *options)
    return done, len(m.call("n1", "/v1/jobs")[1]["jobs"])


def require_none_sent(done, count):
    assert (done.returncode, count) == (1, 0), f"Expected no job, but {count} ran: {done.stdout}"


def test_a_workflows_job_may_have_output_from(m):
    done, count = submit(m, [FROM_A_STEP])
    assert (done.returncode, count) == (0, 1), f"Expected the job to run, but got: {done.stderr}"


def test_control_the_api_runs_that_job(m):
    status, job = m.call("n1", "/v1/jobs", FROM_A_STEP)
    job = m.call("n1", f"/v1/jobs/{job['id']}?wait=10")[1]
    assert (status, job["output"]) == (202, job["steps"][0]["output"])


def test_nothing_is_sent_if_one_job_has_an_empty_tenant(m):
    require_none_sent(*submit(m, [PLAIN, PLAIN | {"tenant": ""}, PLAIN]))


def test_nothing_is_sent_if_an_image_makes_one_job_too_large(m):
    Image.frombytes("RGB", (1400, 1400), os.urandom(3 * 1400 * 1400)).save(m.root / "photo.png")
    jobs = [PLAIN, PLAIN | {"input": "A long file. " * 60_000}, PLAIN]
    require_none_sent(*submit(m, jobs, "--image", m.root / "photo.png"))


def test_control_nothing_is_sent_if_one_jobs_text_is_too_large(m):
    require_none_sent(*submit(m, [PLAIN, PLAIN | {"input": "A long file. " * 700_000}, PLAIN]))
