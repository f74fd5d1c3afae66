"""`[archive]`, and where its keys go."""

import asyncio

import pytest
from support.scripted_server import ScriptedServer, reply

from keelhaul.config.load import ConfigError, load_config
from keelhaul.config.schema import ArchiveSettings
from keelhaul.storage.bucket.client import Bucket
from keelhaul.storage.errors import BucketError

FILE = """
nodes = [{name = "a", api = "127.0.0.1:7400", peer = "127.0.0.1:7500"}]
models = [{name = "m", servers = ["http://127.0.0.1:9000/v1"]}]
[archive]
"""


def loaded(folder, **fields):
    (folder / "secret").write_text("the-secret\r\n")
    fields = {"url": '"s3://a/b/"', "access_key": '"id"', "secret_key": '"file:secret"'} | fields
    lines = [f"{name} = {value}" for name, value in fields.items() if value]
    (path := folder / "keelhaul.toml").write_text(FILE + "\n".join(lines))
    return load_config(path)


def test_a_key_is_resolved_and_not_shown(tmp_path):
    config = loaded(tmp_path, local_s="inf")
    assert config.archive.secret_key == "the-secret" and "the-secret" not in repr(config)


@pytest.mark.parametrize(
    ("name", "value"),
    [
        *(("url", '"https://a/b"'), ("url", '"s3://a/../b"'), ("access_key", None)),
        *(("endpoint", '"s3.example"'), ("endpoint", '"https://me:hidden@s3.example"')),
        *(("secret_key", '"hidden key"'), ("region", '"a/b"'), ("local_s", "nan")),
    ],
)
def test_a_bad_value_is_named(tmp_path, name, value):
    with pytest.raises(ConfigError, match=f"archive.*{name}") as refusal:
        loaded(tmp_path, **{name: value})
    assert "hidden" not in str(refusal.value)


async def test_the_environment_changes_no_request_and_no_error_shows_a_key(monkeypatch):
    seen = []

    def refuse(request):
        seen.append(request)
        return reply(403, {"error": "the-key and the-secret are wrong"})

    async with ScriptedServer(refuse) as server:
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", f"{server.url}/elsewhere")
        monkeypatch.setenv("AWS_SESSION_TOKEN", "elsewhere")
        bucket = Bucket.of(ArchiveSettings("s3://a/b", "the-key", "the-secret", server.url))
        with pytest.raises(BucketError, match=r"\.\.\. and \.\.\. are wrong"):
            await asyncio.to_thread(bucket.get, "c")
    assert "the-key" in repr(seen) and "/a/b/c" in repr(seen)
    assert "elsewhere" not in repr(seen) and "the-secret" not in repr(seen)
