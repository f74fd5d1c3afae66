"""Real nodes beside strangers, earlier releases and machines that should be gone."""

import base64
import os
import socket
import ssl
import time
from contextlib import ExitStack, suppress

import msgspec
import pytest
from msgspec.structs import replace
from support.certificates import self_signed
from support.machines import Machines, machines_in
from support.releases import release
from support.waiting import repeating, within

from keelhaul.config.load import load_config
from keelhaul.config.schema import Cluster, Key, Tls, split_address
from keelhaul.local.layout import write_config
from keelhaul.peers.calls import Call
from keelhaul.peers.link import framed
from keelhaul.peers.protocol import FULL_STOP
from keelhaul.peers.requests import ReadFeed

NODES = ["n1", "n2", "n3"]
WITH_SECRET = Cluster("a-secret-of-enough-length", workers=1)


def with_tls(m, *machines, title="node"):
    """Settings for one certificate that names these machines, which `m` then trusts."""
    names = ",".join(f"IP:{m.host(machine)}" for machine in machines)
    certificate, key = self_signed(m.root, title, names)
    m.tls = m.tls or ssl.create_default_context()
    m.tls.load_verify_locations(certificate)
    return Tls(certificate=str(certificate), private_key=str(key))


def hold_jobs(m, count):
    """Open jobs of 3 MB each, which stay unfinished as those do that wait for a busy pool."""
    for _ in range(count):
        text = base64.b64encode(os.urandom(3_000_000)).decode()
        m.submit("n1", metadata={"document": text}, open=True)
    # Until the log's tail has left memory, so that only a checkpoint can carry them.
    time.sleep(10)


def ask_with_a_callers_proof(caller, address, frames):
    """Passes this many frames each way between the two, and then asks for the ended jobs."""
    heard, encode = b"", msgspec.msgpack.encode
    with suppress(OSError), socket.create_connection(address, timeout=2) as node:
        caller.settimeout(2)
        from_caller, from_node = caller.makefile("rb"), node.makefile("rb")
        for _ in range(frames):
            for source, target in (from_caller, node), (from_node, caller):
                heard += (frame := source.read(int.from_bytes(source.read(4))))
                target.sendall(framed(frame))
        node.sendall(framed(encode(Call(1, msgspec.Raw(encode(ReadFeed(None, [], 10)))))))
        until = time.monotonic() + 2
        while time.monotonic() < until and (data := from_node.read1()):
            heard += data
    return heard


def test_the_address_of_a_dead_node_gives_no_access(tmp_path):
    with machines_in(tmp_path, 3, cluster=WITH_SECRET) as m:
        output, heard = m.completed("n1", 1)["job-0"]["output"], b""
        m.kill("n3")
        m.wait_ready("n1", "n2")
        with socket.create_server(split_address(m.peer("n3"))) as listening:
            listening.settimeout(5)
            for turn in range(24):
                with listening.accept()[0] as caller:
                    target = split_address(m.peer(NODES[turn // 4 % 2]))
                    heard += ask_with_a_callers_proof(caller, target, frames=1 + turn % 4)
        assert b"keelhaul-peer" in heard
        assert output.encode() not in heard and m.host("n1").encode() not in heard


@pytest.mark.parametrize("has_tls", [False, True])
def test_zeros_on_the_peer_ports_cost_no_job(tmp_path, has_tls):
    with Machines(tmp_path, cluster=WITH_SECRET) as m, ExitStack() as stack:
        m.start(*NODES, file=m.file(NODES, tls=with_tls(m, *NODES) if has_tls else None))
        m.wait_ready(*NODES)
        m.completed("n1", 1)

        def send_zeros(node):
            with suppress(OSError), socket.create_connection(split_address(m.peer(node)), 2) as raw:
                link = m.tls.wrap_socket(raw, server_hostname=m.host(node)) if has_tls else raw
                until = time.monotonic() + 10
                with link:
                    while time.monotonic() < until:
                        link.sendall(bytes(1 << 20))

        for node in NODES:
            stack.enter_context(repeating(lambda node=node: send_zeros(node), pause_s=0.2))
        with repeating(lambda: m.post("n1")[0], pause_s=0.3) as submits:
            time.sleep(8)
        assert all(status == 202 and end - began < 2 for began, end, status in submits), submits


@pytest.mark.heavy
@pytest.mark.parametrize("has_tls", [False, True])
@pytest.mark.parametrize("version", ["0.3.0", "0.4.0"])
def test_releases_refuse_each_other_say_so_and_stay_up(tmp_path, version, has_tls):
    with Machines(tmp_path) as m:
        file = m.file(NODES, tls=with_tls(m, *NODES, "runner") if has_tls else None)
        m.start(*NODES, file=file, command=release(version))
        m.wait_ready(*NODES)
        jobs = m.completed("n2", 3)
        assert m.stop("n1") == [0]
        m.start("n1")
        m.start_runner("runner")
        everyone = [*NODES, "runner"]
        said = dict.fromkeys(everyone, "another version") | dict.fromkeys(
            ["n1", "runner"], FULL_STOP
        )
        assert within(30, lambda: all(words in m.log(each) for each, words in said.items()))
        time.sleep(3)
        assert all(map(m.alive, everyone)) and not m.is_ready("n1")
        m.wait_ready("n2", "n3")

        assert m.stop("n2", "n3") == [0, 0]
        m.start("n2", "n3")
        m.wait_ready(*everyone)
        assert m.completed("runner", 3).keys() == jobs.keys()
        assert all(m.call("n1", f"/v1/jobs/{job['id']}")[0] == 200 for job in jobs.values())


def test_a_replaced_machine_that_boots_again_disturbs_nobody(tmp_path):
    with machines_in(tmp_path, 3) as m:
        old = m.file(NODES, "old")
        m.kill("n3")
        file = m.file({"n1": "n1", "n2": "n2", "n3": "new"})
        m.reload("n1", "n2")
        m.start("new", name="n3", file=file)
        m.wait_ready("n1", "n2", "new")

        m.start("n3", file=old)
        assert within(30, lambda: "another process already runs" in m.log("n3"))
        with repeating(lambda: m.is_ready("new"), pause_s=0.05) as probes:
            assert within(60, lambda: len(probes) >= 100)
        assert sum(is_ready for *_, is_ready in probes[:100]) >= 95
        assert "a second process calls" in m.log("n1") and not m.is_ready("n3")


@pytest.mark.heavy
def test_a_dead_node_is_replaced_by_another_name_at_its_address(tmp_path):
    with machines_in(tmp_path, 3) as m:
        hold_jobs(m, 80)
        m.kill("n3")
        new = m.file({"n1": "n1", "n2": "n2", "n4": "n3"}, "new")
        m.start("n3", name="n4", file=new, data=m.folder("n4"))
        done = m.run("reconfigure", "--config", new, "--url", m.url("n1"), timeout_s=30)
        assert done.returncode == 0, done.stderr


@pytest.mark.heavy
def test_a_node_catches_up_with_more_unfinished_jobs_than_a_link_may_queue(tmp_path):
    with machines_in(tmp_path, 3) as m:
        assert m.stop("n3") == [0]
        hold_jobs(m, 200)
        m.start("n3")
        m.wait_ready("n3", timeout_s=40)


@pytest.mark.parametrize("change", ["secret", "certificate"])
def test_a_node_that_missed_a_change_of_credentials_is_named(tmp_path, change):
    with Machines(tmp_path, cluster=WITH_SECRET) as m:
        file = m.file(NODES, tls=with_tls(m, *NODES) if change == "certificate" else None)
        m.start(*NODES, file=file)
        m.wait_ready(*NODES)
        assert within(30, lambda: len(m.loads("n1")) == 3 and all(m.loads("n1").values()))
        config = load_config(file)
        if change == "secret":
            config = replace(config, cluster=replace(WITH_SECRET, secret="the-secret-that-follows"))
        else:
            config = replace(config, tls=with_tls(m, *NODES, title="renewed"))
        write_config(file, config)
        m.reload("n1", "n2")

        def warned():
            cause = "secret" if change == "secret" else "n1 could not connect to n3"
            return [each for each in m.warnings("n1") if "n3" in each and cause in each]

        assert within(30, warned), m.warnings("n1")
        # A removed secret ends its links, while an old certificate's stay open.
        m.wait_ready("n1", "n2")
        assert within(15, lambda: m.is_ready("n3") == (change == "certificate"))
        m.reload("n3")
        assert within(30, lambda: not m.warnings("n1")), m.warnings("n1")


def test_a_runner_with_no_secret_is_cut_off_once_a_reload_gives_the_nodes_one(tmp_path):
    with machines_in(tmp_path, 3) as m:
        m.start_runner("stranger", m.file(NODES, "keyless"))
        m.wait_ready("stranger")
        m.file(NODES, cluster=WITH_SECRET, keys=(Key("acme-token", "acme"),))
        m.reload(*NODES)
        m.token = "acme-token"
        assert within(10, lambda: m.call("stranger", "/v1/ended")[0] == 503)
        job_id = m.completed("n1", 1)["job-0"]["id"]
        assert m.call("stranger", f"/v1/jobs/{job_id}")[0] == 503
        m.token = None
        assert m.call("stranger", f"/v1/jobs/{job_id}")[0] in (401, 503)
