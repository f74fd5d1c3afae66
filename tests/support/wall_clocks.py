"""Nodes whose wall clocks a test can set."""

from pathlib import Path

import pytest


def start_with_clocks(machines, nodes):
    """Each node reads its clock's offset from the file `clock-NODE` in the machines' folder."""
    if (library := next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)) is None:
        pytest.skip("needs libfaketime")
    file = machines.file(nodes)
    for node in nodes:
        (clock := machines.root / f"clock-{node}").write_text("+0")
        env = {
            "LD_PRELOAD": str(library),
            "FAKETIME_TIMESTAMP_FILE": str(clock),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        }
        machines.start(node, file=file, env=env)
    machines.wait_ready(*nodes)
