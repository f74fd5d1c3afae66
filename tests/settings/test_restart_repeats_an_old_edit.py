"""Promise (docs/operations.md, "What a reload commits"): a node's start commits only what has
changed in its file since it last read it. "A later restart of `b` does not undo that, since its own
file has not changed." The promises hold while a minority of the disks is full (docs/guarantees.md).
"""

import time
from contextlib import nullcontext

import pytest
from support.model_servers import chats
from support.site import ACME, NODES, Site
from support.small_disk import fill, mounted
from support.waiting import repeating

from keelhaul.config.schema import Model, Tenant, Workflow
from keelhaul.jobs.request import StepRequest
from keelhaul.local.processes import KEELHAUL

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

CONFINED = (Tenant("acme", models=("private",)),)


def kept_full(path):
    """As by another program's log, which takes whatever room the node frees."""
    return repeating(lambda: fill(path), pause_s=0.005)


def restart_with_an_unchanged_file(tmp_path, *, was_disk_full):
    with mounted(tmp_path / "disk", 200) as (inside, disk), Site(tmp_path) as site:
        provider = site.add_server()
        models = Model("private", (site.add_server().url,)), Model("hosted", (provider.url,))
        on_small_disk = {"data": tmp_path / "disk" / "data", "command": [*inside, *KEELHAUL]}
        for node in NODES:
            file = site.write(node, models=models, tenants=CONFINED)
            site.start(node, file=file, **(on_small_disk if node == "n3" else {}))
        site.wait_ready(*NODES)
        with kept_full(disk / "other-data") if was_disk_full else nullcontext():
            # The node gives up its own reserve of space once it has had to write.
            with repeating(lambda: site.send("Before.", ACME), pause_s=0.2):
                time.sleep(15)
            site.change(models=models, tenants=(), workflows=(Workflow("old", (StepRequest(),)),))
            site.edit("n1", models=models, tenants=CONFINED)
            time.sleep(1)
            site.stop("n3")
        (disk / "other-data").unlink(missing_ok=True)
        site.start("n3", **on_small_disk)
        site.wait_ready(*NODES)
        time.sleep(3)

        assert "old" not in [each["id"] for each in site.call("n1", "/v1/models")[1]["data"]]
        for number in range(10):
            site.finish(f"CONFIDENTIAL {number}", ACME)
        seen = len(chats(provider, "CONFIDENTIAL"))
        assert not seen, f"expected acme to stay confined, but the provider got {seen} requests"


def test_a_restart_after_a_full_disk_commits_nothing(tmp_path):
    restart_with_an_unchanged_file(tmp_path, was_disk_full=True)


def test_control_with_room_on_the_disk(tmp_path):
    restart_with_an_unchanged_file(tmp_path, was_disk_full=False)
