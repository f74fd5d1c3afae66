""" "While a server's return is left out, the file still drains the others, unless none would
remain" (docs/operations.md). The fix of B146 drops such a drain for good.
"""

import time

import pytest
from support.model_servers import chats, model
from support.site import Site

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def chats_at_the_drained_server(folder, *, drains_first):
    with Site(folder) as site:
        old, former, new = (site.add_server() for _ in range(3))
        drain = {"draining": (old.url,)}
        site.form(["n1"], models=(model("m", old, former),))
        site.change(models=(model("m", old),))
        site.edit("n1", models=(model("m", old, former),))
        if drains_first:
            site.edit("n1", models=(model("m", old, former, **drain),))
        site.edit("n1", models=(model("m", old, new, **drain),))
        time.sleep(6)
        site.run_jobs(40)
        return len(chats(old))


def test_the_drain_holds_once_the_file_adds_another_server(tmp_path):
    assert chats_at_the_drained_server(tmp_path, drains_first=True) == 0


def test_control_the_drain_comes_with_that_server(tmp_path):
    assert chats_at_the_drained_server(tmp_path, drains_first=False) == 0
