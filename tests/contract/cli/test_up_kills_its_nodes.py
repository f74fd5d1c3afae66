"""`keelhaul up --help`: "SIGHUP makes them reread the file. A node that ends is reported, and not
restarted." A node that is told to stop gets `drain_s` for its chats, and exits 0.
"""

import os
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.machines import Machines

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

NODES = ["n1", "n2", "n3"]


def up(m, file, *flags):
    m.spawn("up", ["up", "--config", file, "--data", m.root / "data", *flags])


def kill_one_node(folder, listed):
    with Machines(folder) as m:
        up(m, m.file(NODES), "--new-cluster")
        m.wait_ready(*NODES)
        time.sleep(1)
        assert m.stop("up") == [0]
        up(m, m.file(listed))
        m.wait_ready(*NODES)
        m.completed("n1", 3)
        time.sleep(2)
        os.kill(int(re.findall(r"^n3: \S+  pid (\d+)", m.log("up"), re.M)[-1]), signal.SIGKILL)
        time.sleep(10)
        code, reply = m.post("n1")
        assert code == 202, (
            f"one node of three was killed, so the others should serve, but n1 gave {code} {reply}"
            f", and `up` has exit code {m.children['up'].exit_code}"
        )


def test_one_node_ends_while_a_new_one_waits_to_be_added(tmp_path):
    kill_one_node(tmp_path, [*NODES, "n4"])


def test_control_one_node_ends_with_all_ready(tmp_path):
    kill_one_node(tmp_path, NODES)


def stop_during_a_chat(folder, first_drain_s):
    with Machines(folder) as m, ThreadPoolExecutor() as pool:
        up(m, m.file(["n1"], cluster=Cluster(workers=1, drain_s=first_drain_s)), "--new-cluster")
        m.wait_ready("n1")
        m.file(["n1"], cluster=Cluster(workers=1, drain_s=100))
        m.reload("up")
        body = {"model": "auto", "messages": [{"role": "user", "content": "Take 40 s."}]}
        chat = pool.submit(m.call, "n1", "/v1/chat/completions", body, timeout_s=90)
        time.sleep(3)
        m.children["up"].signal(signal.SIGTERM)
        ended = m.children["up"].wait(90), chat.result()[0]
        assert ended == (0, 200), (
            f"expected exit 0 and a whole chat, but got {ended}: {m.log('up')}"
        )


def test_a_reloaded_drain_s_holds(tmp_path):
    stop_during_a_chat(tmp_path, first_drain_s=26)


def test_control_drain_s_from_the_start(tmp_path):
    stop_during_a_chat(tmp_path, first_drain_s=100)
