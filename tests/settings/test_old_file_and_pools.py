"""What a reload takes of a file that changes a model's servers or a step's models."""

import pytest
from support.model_servers import chats, model
from support.site import Site

from keelhaul.config.schema import Workflow
from keelhaul.jobs.bodies import StepBody

pytestmark = pytest.mark.heavy


def ending_after_a_move_is_undone(folder, api_key):
    with Site(folder) as site:
        blue, green = (model("m", site.add_server(), api_key=api_key) for _ in range(2))
        site.form(["n1"], models=(blue,))
        site.edit("n1", models=(green,))
        assert site.run_job()["status"] == "completed"
        site.edit("n1", models=(blue,))
        job = site.run_job(job={"timeout_s": 10})
        return job["status"], job["error"]


def test_a_model_with_a_key_still_works_when_a_reload_undoes_its_move(tmp_path):
    assert ending_after_a_move_is_undone(tmp_path, "the-same-key") == ("completed", None)


def test_control_a_model_with_no_key_still_works(tmp_path):
    assert ending_after_a_move_is_undone(tmp_path, None) == ("completed", None)


@pytest.mark.parametrize("is_applied", [True, False])
def test_an_old_file_does_not_stop_a_model_whose_move_it_cannot_undo(tmp_path, is_applied):
    """A move that changes `model` too is a removal, so no reload undoes that either."""
    with Site(tmp_path) as site:
        old, new = site.add_server(), site.add_server()
        blue = model("m", old, api_key="old-key")
        green = model("m", new, api_key="new-key", model="m" if is_applied else "other")
        site.form(["n1"], models=(blue,))
        if is_applied:
            site.apply(models=(green,))
        for each in green, blue, blue:
            site.edit("n1", models=(each,))
            job = site.run_job(job={"timeout_s": 10})
            assert (job["status"], job["error"]) == ("completed", None)
        assert not chats(old)


def test_an_old_order_of_models_lifts_no_bound_of_a_step(tmp_path):
    with Site(tmp_path) as site:
        outside = site.add_server()
        models = model("outside", outside), model("own", site.add_server())
        workflows = (Workflow("w", (StepBody("Do.", max_model="own"),)),)
        site.form(["n1"], models=models[::-1], workflows=workflows)
        site.edit("n1", models=models, workflows=workflows)
        body = {"workflow": "w", "input": "SECRET. Think 0.5 s."}
        for job in [site.call("n1", "/v1/jobs", body)[1] for _ in range(60)]:
            path = f"/v1/jobs/{job['id']}?wait=30"
            assert site.call("n1", path, timeout_s=45)[1]["status"] == "completed"
        assert not chats(outside, "SECRET")


def reaches_the_model_ruled_out(folder, **limit):
    with Site(folder) as site:
        outside = site.add_server()
        models = model("outside", outside), model("own", site.add_server())

        def file(**fields):
            return {"models": models, "workflows": (Workflow("w", (StepBody("Do.", **fields),)),)}

        site.form(["n1"], **file())
        site.change(**file(**limit))
        site.edit("n1", **file())
        for _ in range(20):
            _, job = site.call("n1", "/v1/jobs", {"workflow": "w", "input": "SECRET"})
            assert site.call("n1", f"/v1/jobs/{job['id']}?wait=5")[1]["status"] == "completed"
        return bool(chats(outside, "SECRET"))


def test_an_old_file_lifts_no_bound_of_a_step(tmp_path):
    assert not reaches_the_model_ruled_out(tmp_path, min_model="own")


def test_control_an_old_file_lifts_no_list_of_a_step(tmp_path):
    assert not reaches_the_model_ruled_out(tmp_path, models=("own",))


def reaches_the_drained_server(folder, *, adds_former):
    with Site(folder) as site:
        kept, retiring, former, new = (site.add_server() for _ in range(4))
        site.form(["n1"], models=(model("m", kept, retiring, former),))
        site.change(models=(model("m", kept, retiring),))
        added = former if adds_former else new
        site.edit("n1", models=(model("m", kept, retiring, added, draining=(retiring.url,)),))
        site.run_jobs(24, "SECRET. Think 0.2 s.")
        return bool(chats(retiring, "SECRET"))


def test_a_reload_drains_a_server_though_the_return_of_another_is_left_out(tmp_path):
    assert not reaches_the_drained_server(tmp_path, adds_former=True)


def test_control_a_reload_drains_a_server_and_adds_a_new_one(tmp_path):
    assert not reaches_the_drained_server(tmp_path, adds_former=False)
