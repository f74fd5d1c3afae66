"""A folder in disk format 1, which holds a chat as flattened text. Never regenerate it."""

import json
import shutil
import tarfile
from pathlib import Path

from support.mock_cluster import ask, mock_cluster
from support.scripted_server import answering

from keelhaul.config.schema import Cluster, Key, Workflow
from keelhaul.jobs.request import StepRequest

SETTINGS = {
    "keys": (Key("ac", "acme"),),
    "workflows": (Workflow("review", (StepRequest("Answer."),)),),
    "cluster": Cluster(retention_s=365 * 86_400),
}


def test_keyed_chats_are_found_and_tenants_see_no_address(tmp_path):
    with tarfile.open(Path(__file__).with_name("format_1_chats.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    expected = json.loads((tmp_path / "expected.json").read_text())
    with mock_cluster(tmp_path, lambda _: answering("New."), nodes=1, **SETTINGS) as (cluster, _):
        cluster.kill()
        shutil.rmtree(cluster.folder("n1"))
        shutil.move(tmp_path / "n1", cluster.folder("n1"))
        cluster.start()
        cluster.wait_ready()
        url = f"{cluster.urls[0]}/v1/chat/completions"
        for key, chat in expected["chats"].items():
            assert json.loads(ask(url, chat["body"], token="ac", key=key)[1])["id"] == chat["id"]
            for change in ({"messages": [{"role": "user", "content": "How?"}]}, {"seed": 1}):
                assert "key_reused" in ask(url, chat["body"] | change, token="ac", key=key)[1]
        text = ask(f"{cluster.urls[0]}/v1/jobs/{expected['rejected']}", token="ac")[1]
        assert "HTTP 400" in text and '"server-1"' in text
        assert not [part for part in ("127.0.0.1", "gpu7", "Zq81", "aaLp") if part in text]
