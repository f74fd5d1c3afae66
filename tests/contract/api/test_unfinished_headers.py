"""All headers may take 32 KiB, and a process's uploads 192 MiB together (docs/api.md)."""

import re
import socket
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from support.machines import machines_in

from keelhaul.config.schema import Cluster, Key, split_address

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def check(folder, lines):
    head = b"GET /v1/jobs HTTP/1.1\r\nHost: x\r\n"
    head += b"".join(b"X-%d: %b\r\n" % (number, b"a" * 8000) for number in range(lines))
    settings = {"cluster": Cluster(workers=1, secret="s" * 20), "keys": (Key("k" * 24),)}
    with machines_in(folder, 1, **settings) as m, ExitStack() as links:

        def used_mib():
            status = Path(f"/proc/{m.children['n1'].pid}/status").read_text()
            return int(re.search(r"VmRSS:\s+(\d+)", status)[1]) // 1024

        before = used_mib()
        for _ in range(500):
            link = links.enter_context(socket.create_connection(split_address(m.api("n1")), 10))
            with suppress(OSError):
                link.sendall(head)
        time.sleep(15)
        grown = used_mib() - before
        assert grown < 192, f"500 connections with no key should hold under 192 MiB, not {grown}"


def test_headers_that_never_end_are_bounded(tmp_path):
    check(tmp_path, 120)


def test_control_unfinished_headers_within_the_limit(tmp_path):
    check(tmp_path, 3)
