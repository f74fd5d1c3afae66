"""Faults "may cost time, but never a right answer": a job should reach a server that works.

Each of 200 models is one trial, with twelve servers of its own and one job.
"""

import random
import time

import pytest
from support.job_calls import accept, ended
from support.machines import Machines
from support.model_servers import many_servers
from support.scripted_server import answering, reply

from keelhaul.config.schema import Model

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

MODELS = [f"m{number}" for number in range(200)]


def check(folder, broken_count):
    broken = set()

    def answer(name, _):
        failure = reply(500, {"error": {"message": "Internal server error"}})
        return failure if name in broken else answering("Fine.")

    with Machines(folder) as m:
        url = many_servers(m, answer)
        names = {model: [f"{model}-{number}" for number in range(12)] for model in MODELS}
        m.models = tuple(Model(model, tuple(map(url, names[model]))) for model in MODELS)
        m.start("n1", file=m.file(["n1"]))
        m.wait_ready("n1")
        time.sleep(4)
        for model in MODELS:
            broken.update(random.sample(names[model], broken_count))
        ids = []
        for model in MODELS:
            ids.append(accept(m, [{"instruction": "Answer.", "models": [model]}])["id"])
            time.sleep(0.1)
        jobs = [ended(m, id, wait_s=60) for id in ids]
        errors = [job["error"] for job in jobs if job["status"] != "completed"]
        assert not errors, f"{len(errors)} of 200 jobs failed beside working servers: {errors[0]}"


def test_a_lone_job_finds_the_two_working_servers_of_twelve(tmp_path):
    check(tmp_path, 10)


def test_control_two_broken_servers(tmp_path):
    check(tmp_path, 2)
