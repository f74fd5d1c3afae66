"""A release that follows this one by a rolling upgrade. It is an edited copy of this one."""

import shutil
from pathlib import Path

import keelhaul
from keelhaul.peers.protocol import NEWEST

# Once it is finalized, it writes one field of every new job in a way that this release cannot read.
_EDITS = [
    ("peers/protocol.py", f"NEWEST = {NEWEST}", f"NEWEST = {NEWEST + 1}"),
    ("jobs/records.py", "may_be_wide: bool =", "may_be_wide: bool | int ="),
    (
        "consensus/replica.py",
        "        leadership.propose(",
        f"""
        if hasattr(record, "may_be_wide") and self.shards[shard].committed_protocol > {NEWEST}:
            from msgspec.structs import replace
            record = replace(record, may_be_wide=int(record.may_be_wide))
        leadership.propose(""",
    ),
]


def make_next_release(tmp_path):
    """The environment that makes a process one of it."""
    package = (folder := tmp_path / "next-release") / "keelhaul"
    shutil.copytree(Path(keelhaul.__file__).parent, package)
    for name, old, new in _EDITS:
        source = (package / name).read_text()
        assert source.count(old) == 1, name
        (package / name).write_text(source.replace(old, new))
    return {"PYTHONPATH": str(folder)}
