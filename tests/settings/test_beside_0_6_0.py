"""Settings that are changed during the upgrade from 0.6.0, which may still be rolled back."""

import pytest
from msgspec.structs import replace
from support.model_servers import chats
from support.releases import release
from support.site import OPERATOR, Site
from support.waiting import within

from keelhaul.config.schema import Doubt, Model

pytestmark = pytest.mark.heavy


def test_0_6_0_runs_by_what_was_committed_even_with_new_fields(tmp_path):
    with Site(tmp_path) as site:
        gateway, site.nodes = site.add_server(), ["n1"]
        urls = tuple(f"{gateway.url}?deployment={name}" for name in "abc")
        old, added = Model("old", urls, model="id"), Model("added", (site.add_server().url,))
        renamed = replace(old, name="new")
        vouched = replace(added, vouched_for=Doubt.__args__[:1])

        def restart(**options):
            site.stop("n1")
            site.start("n1", **options)
            site.wait_ready("n1")

        site.start("n1", file=site.write("n1", models=(old,)), command=release("0.6.0"))
        site.wait_ready("n1")
        restart()
        site.change(models=(renamed, vouched))
        site.write("n1", models=(renamed, added))
        restart(command=release("0.6.0"))
        for name in "new", "added":
            assert site.finish("Why?", step={"models": [name]})["status"] == "completed"
        assert site.call("n1", "/v1/cluster")[1]["settings_version"] == 2

        restart()
        done = site.run("finalize", "--url", site.url("n1"), "--key", OPERATOR.token)
        assert done.returncode == 0, done.stderr
        last = replace(renamed, servers=urls[2:])
        assert within(10, lambda: site.try_apply(models=(last, vouched)).returncode == 0)
        assert site.finish("Last.", step={"models": ["new"]})["status"] == "completed"
        assert {each.path.partition("?")[2] for each in chats(gateway, "Last.")} == {"deployment=c"}


def test_a_move_is_remembered_through_a_change_that_0_6_0_commits(tmp_path):
    with Site(tmp_path) as site:
        rented, site.nodes = site.add_server(), ["n1"]
        old, new = (Model("m", (each.url,), api_key="key") for each in (rented, site.add_server()))

        def start(model, **options):
            site.start("n1", file=site.write("n1", models=(model,)), **options)
            site.wait_ready("n1")

        start(old, command=release("0.6.0"))
        site.stop("n1")
        start(old)
        site.change(models=(new,))
        for options in {"command": release("0.6.0")}, {}:
            site.stop("n1")
            start(replace(new, slots=3), **options)
            assert site.call("n1", "/v1/cluster")[1]["settings_version"] == 3
        site.edit("n1", models=(old,))
        assert site.finish("SECRET")["status"] == "completed"
        assert not chats(rented, "SECRET")
