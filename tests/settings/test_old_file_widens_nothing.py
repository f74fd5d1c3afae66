"""An old file that is put back on a real node sends no step where `apply` had ruled that out."""

import pytest
from support.model_servers import chats, model
from support.site import Site, endings
from support.waiting import within

from keelhaul.config.schema import Tenant, Workflow
from keelhaul.jobs.bodies import StepBody

pytestmark = pytest.mark.heavy


def put_back(site, old, new):
    """The old file also brings a workflow, which shows when its reload is in force."""
    site.form(["n1"], **old)
    site.change(**new)
    workflows = *old.get("workflows", ()), Workflow("marker", (StepBody(),))
    site.edit("n1", **old | {"workflows": workflows})
    assert within(10, lambda: "marker" in str(site.call("n1", "/v1/models")))


def run_jobs(site, **step):
    jobs = site.run_jobs(8, "SECRET Think 0.3 s.", **step)
    assert all(job["status"] == "completed" for job in jobs), endings(jobs)


def test_a_model_whose_removal_was_left_out_keeps_its_place(tmp_path):
    with Site(tmp_path) as site:
        weak, own = site.add_server(), site.add_server()
        large = model("large", site.add_server(), slots=2)
        limit = (Tenant("acme", models=("small",)),)
        new = {"models": (model("tiny", weak), model("small", own), large), "tenants": limit}
        put_back(site, {"models": (model("small", weak, own), large)}, new)
        run_jobs(site, min_model="large")
        assert not chats(weak, "SECRET")


def test_a_server_that_apply_removed_gets_no_text(tmp_path):
    with Site(tmp_path) as site:
        own, rented = site.add_server(), site.add_server()
        old, new = model("general", rented, own, slots=2), model("general", own, slots=2)
        put_back(site, {"models": (old,)}, {"models": (new,)})
        run_jobs(site)
        assert not chats(rented, "SECRET")


def test_a_workflows_step_keeps_its_models(tmp_path):
    with Site(tmp_path) as site:
        provider = site.add_server()
        models = model("own", site.add_server()), model("hosted", provider)
        old, new = (
            {"models": models, "workflows": (Workflow("review", (StepBody(models=(name,)),)),)}
            for name in ("hosted", "own")
        )
        put_back(site, old, new)
        assert site.chat("review", "SECRET")[0] == 200
        assert not chats(provider, "SECRET")
