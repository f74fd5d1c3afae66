"""A real node on an emptied disk, whose copying of the archive is held up."""

import json
import shutil
import sys
import time

import pytest
from support.local_cluster import eventually, running_cluster

from keelhaul.client import Client, NotFound, Step
from keelhaul.config.schema import Cluster
from keelhaul.local.fetch import fetch
from keelhaul.storage import backup
from keelhaul.storage.errors import WrongFolder

# Logs are trimmed sooner, pages are small and slow, and none is backfilled while `hold` exists.
NODE = """
import asyncio, functools, os
from keelhaul.cli import main
from keelhaul.disk import archiver
from keelhaul.consensus import page_size, replica

def store_page(self, page, store=archiver.Archiver.store_page):
    is_backfill = page.after < self._replica.shards[page.shard].missing_through
    held = is_backfill and os.path.exists(os.environ["HOLD"])
    asyncio.get_running_loop().call_later(0.3, store_page if held else store, self, page)

archiver.Archiver.store_page, page_size.PageSize.bytes = store_page, 1
archiver._STORE_EVERY_S = 0
replica.Limits = functools.partial(replica.Limits, tail_s=0.1)
main()
"""


def run(client, key):
    job = client.submit("Why?", [Step("Think.", max_tokens=20)], idempotency_key=key)
    return client.wait(job.id)


def details(url):
    return [node["detail"] for node in json.loads(fetch(f"{url}/v1/cluster")[1])["nodes"]]


def check_answers(client, url, kept, deleted):
    assert [run(client, key) for key in kept] == list(kept.values())
    listed = json.loads(fetch(f"{url}/v1/jobs")[1])["jobs"]
    assert sorted(job["id"] for job in listed) == sorted(job.id for job in kept.values())
    assert [client.get(job.id) for job in kept.values()] == list(kept.values())
    for job in deleted:
        with pytest.raises(NotFound):
            client.get(job.id)


def test_it_answers_for_every_job_before_it_has_them(tmp_path, monkeypatch):
    hold = tmp_path / "hold"
    settings = {"command": [sys.executable, "-c", NODE], "cluster": Cluster(workers=1)}
    with (
        running_cluster(tmp_path, settings=settings, env={"HOLD": str(hold)}) as (cluster, _),
        Client(cluster.url("n1")) as other,
        Client(cluster.url("n3")) as emptied,
    ):
        kept = {f"key-{n}": run(other, f"key-{n}") for n in range(12)}
        deleted = [kept.pop("key-0"), kept.pop("key-1")]
        other.delete(deleted[0].id)
        cluster.kill("n3")
        shutil.rmtree(cluster.folder("n3"))
        time.sleep(3)
        hold.touch()
        cluster.start("n3")
        cluster.wait_ready()
        eventually(lambda: "still copying" in details(cluster.url("n1"))[2])
        emptied.delete(deleted[1].id)
        kept["new"] = run(emptied, "new")
        check_answers(emptied, cluster.url("n3"), kept, deleted)
        eventually((cluster.folder("n3") / "worker-0" / backup.INCOMPLETE_FILE).exists)
        with monkeypatch.context() as patch, pytest.raises(WrongFolder, match="still copying"):
            patch.setattr(backup, "_COMPLETION_S", 0)
            backup.back_up(cluster.folder("n3"), tmp_path / "backup")
        hold.unlink()
        eventually(lambda: not any(details(cluster.url("n3"))))
        check_answers(emptied, cluster.url("n3"), kept, deleted)
        backup.back_up(cluster.folder("n3"), tmp_path / "backup")
