"""A node's folder as release 0.1.0 wrote it. Never regenerate it: add one for each new format."""

import json
import shutil
import tarfile
from pathlib import Path

from support.local_cluster import running_cluster

from keelhaul.client import Client
from keelhaul.config.schema import Cluster
from keelhaul.local.fetch import fetch


def test_a_folder_in_format_1_opens_whole(tmp_path):
    with tarfile.open(Path(__file__).with_name("format_1.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    expected = json.loads((tmp_path / "expected.json").read_text())
    settings = {"cluster": Cluster(retention_s=365 * 86_400)}
    with running_cluster(tmp_path, nodes=1, settings=settings) as (cluster, _):
        cluster.kill()
        shutil.rmtree(cluster.folder("n1"))
        shutil.move(tmp_path / "n1", cluster.folder("n1"))
        cluster.start()
        cluster.wait_ready()
        jobs = f"{cluster.urls[0]}/v1/jobs"
        ended = json.loads(fetch(f"{jobs}/{expected['ended']['id']}")[1])
        is_cut = any(step["finish_reason"] == "length" for step in expected["ended"]["steps"])
        added = {"tags": [], "correct": None, "waiting": False, "truncated": is_cut}
        added |= {"priority": "normal", "trial": None, "session": None}
        assert ended == expected["ended"] | added
        assert fetch(f"{jobs}/{expected['deleted']}")[0] == 404
        with Client(cluster.urls) as client:
            assert client.wait(expected["unfinished"]).status == "completed"
            steps = [{"instruction": "Think.", "max_tokens": 20}] * 2
            repeat = client.submit(input="Why?", steps=steps, idempotency_key="kept")
            assert repeat.id == expected["ended"]["id"]
