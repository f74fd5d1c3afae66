""" "A step runs only on models that were within its bounds when it was accepted"."""

import time

from msgspec.structs import replace
from support.job_calls import accept, ended
from support.machines import machines_in
from support.model_servers import chats

from keelhaul.jobs.bodies import TrialBody

MODELS = {
    "own": {"model": "own-1"},
    "candidate": {"model": "ours-2", "listed_only": True},
    "vendor": {"model": "theirs-9", "listed_only": True},
}


def trial(name):
    return (TrialBody(name="try", share=1.0, split={name: 1.0}),)


def check(folder, vendors_name):
    with machines_in(folder, 1, models=MODELS, trials=trial("candidate")) as m:
        job = ended(m, accept(m, [{"instruction": "First."}], "SECRET", open=True)["id"])
        assert job["steps"][0]["model"] == "candidate"
        own, tried, vendor = m.models
        # The trial keeps its model, under that model's new name. No trial ever names the vendor's.
        for name in "vendor", vendors_name:
            models = own, replace(tried, name="tried"), replace(vendor, name=name)
            m.apply_file(m.file(["n1"], "new", models=models, trials=trial("tried")))
        time.sleep(5)
        more = {"after": 1, "steps": [{"instruction": "Second."}], "close": True}
        assert m.call("n1", f"/v1/jobs/{job['id']}/steps", more)[0] == 200
        assert ended(m, job["id"])["status"] == "completed"
        leaked = chats(m.servers["vendor"], "SECRET")
        assert not leaked, f"no step or trial named the vendor's model, yet it got {leaked}"


def test_a_jobs_trial_does_not_pass_to_the_model_that_takes_its_name(tmp_path):
    check(tmp_path, "candidate")


def test_control_another_name(tmp_path):
    check(tmp_path, "other")
