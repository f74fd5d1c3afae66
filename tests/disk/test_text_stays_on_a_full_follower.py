"""A deleted job's text leaves the log "within about two minutes" (docs/storage.md).

Each case takes up to three minutes.
"""

import os
from contextlib import suppress

import pytest
from disk.test_small_disk import small_disk
from support.waiting import within

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def check(folder, disk_mib):
    # Too short and too varied to be changed by compression.
    secret = "Zq7!xK2@vB9#mW4$"

    def is_on_disk():
        with suppress(FileNotFoundError):
            files = [path for path in (disk / "data").rglob("*") if path.is_file()]
            return any(secret.encode() in path.read_bytes() for path in files)
        return True

    with small_disk(folder, disk_mib) as (m, start, disk):
        m.start("n2", "n3", file=m.file(["n1", "n2", "n3"]))
        start()
        m.wait_ready("n1", "n2", "n3")
        body = {"input": secret, "steps": [{"output": "x"}], "open": True}
        job = m.call("n2", "/v1/jobs", body)[1]["id"]
        assert within(10, is_on_disk)
        for _ in range(80):
            large = body | {"input": os.urandom(1 << 20).hex()}
            assert within(20, lambda large=large: m.call("n2", "/v1/jobs", large)[0] == 202)
        m.call("n2", f"/v1/jobs/{job}/cancel", {})
        assert m.call("n2", f"/v1/jobs/{job}", method="DELETE")[0] == 204
        is_gone = within(160, lambda: not within(1, lambda: False) and not is_on_disk())
        assert is_gone, f"the text is on n1's disk 160 s after its deletion; {m.warnings('n2')}"


def test_deleted_text_leaves_a_full_follower(tmp_path):
    check(tmp_path, 60)


def test_control_a_follower_with_room(tmp_path):
    check(tmp_path, 1000)
