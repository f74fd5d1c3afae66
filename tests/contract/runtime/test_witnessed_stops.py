"""Whatever draws a stop out, it is witnessed, so a bare majority returns with no operator."""

import os
import socket
import threading
import time
from contextlib import suppress

import pytest
from support.machines import machines_in
from support.waiting import within

from keelhaul.config.schema import split_address

pytestmark = pytest.mark.heavy


def read_slowly(m, machine, path):
    """At 50 KB a second, so that it never counts as stalled."""
    link = socket.socket()
    link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
    link.connect(split_address(m.api(machine)))
    link.sendall(f"GET {path} HTTP/1.1\r\nHost: {m.api(machine)}\r\n\r\n".encode())

    def read():
        with suppress(OSError):
            while link.recv(5000):
                time.sleep(0.1)

    threading.Thread(target=read, daemon=True).start()
    return link


def test_beside_a_stream_and_a_slow_download(tmp_path):
    with machines_in(tmp_path, 3, relays=True) as m:
        large = m.submit("n1", os.urandom(3_500_000).hex(), open=True)
        followed = m.submit("n1", open=True)
        m.kill("n3")
        m.way("n1", "n2").lag(0.04)
        m.way("n2", "n1").lag(0.04)
        m.completed("n2", 1)
        with (
            read_slowly(m, "n2", f"/v1/jobs/{followed}/events"),
            read_slowly(m, "n2", f"/v1/jobs/{large}?include=request"),
            socket.create_connection(split_address(m.api("n2"))),
        ):
            time.sleep(1)
            assert m.stop("n2") == [0]
        m.start("n2")
        assert within(30, lambda: m.is_ready("n1", "n2"))


@pytest.mark.parametrize("step_s", [0, 60])
def test_beside_a_far_peer(tmp_path, step_s):
    with machines_in(tmp_path, 3, relays=True) as m:
        leader = m.leader()
        m.submit(leader, f"Take {step_s} s.")
        peer, dead = sorted(set(m.founders) - {leader})
        m.kill(dead)
        m.way(leader, peer).lag(1.7, growth=0.3)
        m.way(peer, leader).lag(1.7, growth=0.3)
        time.sleep(10)  # The lag grows, and is measured.
        assert m.stop(leader) == [0]
        m.mend()
        m.start(leader)
        assert within(20, lambda: m.is_ready(leader, peer))


def test_beside_a_peer_that_stalls_as_the_stop_ends(tmp_path):
    with machines_in(tmp_path, 3) as m:
        m.kill("n3")
        m.completed("n2", 1)
        m.pause("n1")
        # An idle node's last write comes a second after the signal.
        (waking := threading.Timer(1.5, m.resume, ["n1"])).start()
        assert m.stop("n2") == [0]
        waking.join()
        m.start("n2")
        assert within(20, lambda: m.is_ready("n1", "n2"))
