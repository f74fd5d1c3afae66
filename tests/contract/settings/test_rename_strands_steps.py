"""Promise (docs/configuration.md, "Renaming, upgrading and removing a model"): if you change `name`
and keep `model`, accepted steps that name the model "follow it".

Two pools run the same weights, so both entries have the same `model`.
"""

import pytest
from msgspec.structs import replace
from support.model_servers import chats
from support.site import Site
from support.waiting import within

from keelhaul.config.schema import Model

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def rename_one_of_two_pools(tmp_path, *, are_discovered):
    with Site(tmp_path) as site:

        def pool(name):
            server = site.add_server()
            (listed := tmp_path / f"{name}.txt").write_text(server.url)
            where = {"servers_file": str(listed)} if are_discovered else {"servers": (server.url,)}
            return server, Model(name, model="llama", **where)

        (_, short), (server, long) = pool("short"), pool("long")
        site.form(models=(short, long))
        steps = [{"models": ["long"], "instruction": f"Think {s} s."} for s in (8, 0)]
        status, job = site.send("A question.", steps=steps)
        assert status == 202 and within(10, lambda: chats(server))

        site.change(models=(short, replace(long, name="long-context")))
        ended = site.call("n1", f"/v1/jobs/{job['id']}?wait=30", timeout_s=45)[1]
        obstacle = site.call("n1", f"/v1/jobs/{job['id']}/timing")[1]["obstacle"]
        assert ended["status"] == "completed", (
            f"expected the step to follow its model, but the job is {ended['status']}: {obstacle}"
        )


def test_steps_follow_a_renamed_model_whose_servers_are_discovered(tmp_path):
    rename_one_of_two_pools(tmp_path, are_discovered=True)


def test_control_with_listed_servers(tmp_path):
    rename_one_of_two_pools(tmp_path, are_discovered=False)
