"""A reload that gives a model a new id does not take it from a tenant that is kept to it."""

import time

import pytest
from support.model_servers import model
from support.site import ACME, NODES, Site

from keelhaul.config.schema import Tenant

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

LIMIT = (Tenant("acme", models=("private",)),)


def run(tmp_path, edit):
    with Site(tmp_path) as m:
        a, b, c, d = (m.add_server() for _ in range(4))
        shared = model("shared", a, b)
        m.form(models=(shared, model("private", c, model="v1")), tenants=LIMIT)
        models = {
            "upgrade": (shared, model("private", c, model="v2")),
            "upgrade_and_grow": (shared, model("private", c, d, model="v2")),
            "new_hardware": (model("shared", a, b, c), model("private", d, model="v1")),
        }[edit]
        m.edit(*NODES, models=models, tenants=LIMIT)
        time.sleep(3)
        job = m.run_job(key=ACME)
        assert job["status"] == "completed", (job, m.warnings("n1"))


@pytest.mark.parametrize("edit", ["upgrade_and_grow", "new_hardware"])
def test_the_tenant_is_still_served(tmp_path, edit):
    run(tmp_path, edit)


def test_control_an_upgrade_alone(tmp_path):
    run(tmp_path, "upgrade")
