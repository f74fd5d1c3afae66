"""Models are renamed while jobs run through the upgrade from 0.6.0."""

import pytest
from msgspec.structs import replace
from support.model_servers import chats, model
from support.open_bugs import open_bug
from support.releases import release
from support.site import Site

from keelhaul.config.schema import Model
from keelhaul.jobs.bodies import TrialBody

pytestmark = pytest.mark.heavy


def start_0_6_0(site, **settings):
    site.nodes = ["n1"]
    site.start("n1", file=site.write("n1", **settings), command=release("0.6.0"))
    site.wait_ready("n1")


def restart(site, **settings):
    site.kill("n1")
    site.start("n1", file=site.write("n1", **settings))
    site.wait_ready("n1")


def test_an_old_jobs_trial_does_not_pass_to_the_model_that_takes_its_name(tmp_path):
    with Site(tmp_path) as site:
        provider, own = site.add_server(), model("own", site.add_server())
        ours = model("candidate", site.add_server(), model="ours", listed_only=True)
        theirs = model("vendor", provider, model="theirs", listed_only=True)

        def named(tried, other):
            models = own, replace(ours, name=tried), replace(theirs, name=other)
            return {"models": models, "trials": (TrialBody("try", 1.0, {tried: 1.0}),)}

        start_0_6_0(site, **named("candidate", "vendor"))
        job = site.submit("n1", "SECRET", open=True)
        restart(site, **named("candidate", "vendor"))
        for name in "vendor", "candidate":
            site.change(**named("tried", name))
        more = {"after": 1, "steps": [{"instruction": "Second."}], "close": True}
        assert site.call("n1", f"/v1/jobs/{job}/steps", more)[0] == 200
        assert site.call("n1", f"/v1/jobs/{job}?wait=30", timeout_s=45)[1]["status"] == "completed"
        assert not chats(provider, "SECRET")


@pytest.mark.parametrize(
    "names",
    [
        pytest.param(["large", "big"], id="a_later_start"),
        pytest.param(["big"], id="the_upgrade", marks=open_bug("B143", "lost its model")),
    ],
)
def test_steps_follow_a_rename_that_is_first_read_at_a_start(tmp_path, names):
    with Site(tmp_path) as site:
        gateway = site.add_server()
        urls = tuple(f"{gateway.url}?replica={n}" for n in range(2))
        start_0_6_0(site, models=(Model("large", urls, "llama"),))
        for name in names[:-1]:
            restart(site, models=(Model(name, urls, "llama"),))
        steps = [{"instruction": "Think 3 s.", "models": ["large"]}]
        job = site.submit("n1", steps=steps)
        restart(site, models=(Model(names[-1], urls, "llama"),))
        ended = site.call("n1", f"/v1/jobs/{job}?wait=25", timeout_s=40)[1]
        assert ended["status"] == "completed", "the step lost its model"
