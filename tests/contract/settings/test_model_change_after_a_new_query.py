"""A model stays usable through an `apply` of its `model`, if machines have their own queries."""

import time

import pytest
from support.model_servers import model
from support.releases import release
from support.site import OPERATOR, Site

from keelhaul.config.schema import Model
from keelhaul.local.processes import KEELHAUL

pytestmark = pytest.mark.heavy


def run(tmp_path, command, *, rotates):
    with Site(tmp_path) as m:
        m.nodes = ["n1"]
        own, provider = m.add_server(), m.add_server()

        def models(key, asked_for):
            hosted = Model("hosted", (f"{provider.url}?key={key}",), model=asked_for)
            return model("small", own), hosted

        m.start("n1", file=m.write("n1", models=models("first", "v1")), command=command)
        m.wait_ready("n1")
        if rotates:
            m.edit("n1", models=models("second", "v1"))
        file = m.write("applied", models=models("first", "v2"))
        words = "--config", file, "--url", m.url("n1"), "--key", OPERATOR.token
        assert m.run("apply", *words, command=command).returncode == 0
        time.sleep(2)
        job = m.run_job(job={"timeout_s": 6}, models=["hosted"], max_tokens=100)
        assert job["status"] == "completed", job["error"]


def test_a_model_is_upgraded_after_its_key_was_rotated(tmp_path):
    run(tmp_path, KEELHAUL, rotates=True)


@pytest.mark.control
def test_control_with_no_rotation(tmp_path):
    run(tmp_path, KEELHAUL, rotates=False)


@pytest.mark.control
def test_control_on_0_6_0(tmp_path):
    run(tmp_path, release("0.6.0"), rotates=True)
