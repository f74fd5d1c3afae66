"""A runner's readiness and certificate are its own."""

import ssl
from concurrent.futures import ThreadPoolExecutor

from support.certificates import self_signed, signed_by
from support.machines import Machines, machines_in
from support.reconfiguring import why_unready
from support.waiting import within

from keelhaul.config.schema import Tls


def test_a_runner_stays_ready_while_a_node_drains_but_not_without_a_majority(tmp_path):
    with machines_in(tmp_path, 3) as m, ThreadPoolExecutor() as pool:
        m.start_runner("runner")
        m.wait_ready("runner")
        chat = {"model": "auto", "messages": [{"role": "user", "content": "Take 200 s."}]}
        pool.submit(m.call, "n1", "/v1/chat/completions", chat, timeout_s=60)
        assert within(30, lambda: any(r.method == "POST" for r in m.servers["only"].requests))
        m.children["n1"].signal(15)
        assert within(10, lambda: "stopping" in why_unready(m, "n1"))
        assert within(10, lambda: m.leader("n2") != "n1")
        m.completed("runner", 1)
        assert [why_unready(m, "runner") for _ in range(40)] == [""] * 40
        assert m.alive("n1")
        m.kill("n1", "n2")
        assert within(10, lambda: "majority" in why_unready(m, "runner"))


def test_a_runner_starts_and_reloads_with_a_certificate_for_its_own_host(tmp_path):
    with Machines(tmp_path) as m:
        authority = self_signed(tmp_path, "authority")
        m.tls = ssl.create_default_context(cafile=authority[0])

        def file_for(machine):
            certificate, key = signed_by(authority, tmp_path, machine, f"IP:{m.host(machine)}")
            tls = Tls(str(certificate), str(key), str(authority[0]))
            return m.file(["n1"], machine, tls=tls)

        m.start("n1", file=file_for("n1"))
        m.start_runner("runner", file_for("runner"))
        m.wait_ready("n1", "runner")
        m.completed("runner", 1)
        m.reload("runner")
        assert within(10, lambda: "reloaded the settings" in m.log("runner"))

        # A node's must still name its host.
        m.kill("n1")
        m.start("n1", file=tmp_path / "runner.toml")
        assert m.children["n1"].wait(60) == 1
        assert "would refuse it" in m.log("n1")


def test_the_pool_names_a_runner_whose_requests_it_leaves_out(tmp_path):
    with machines_in(tmp_path, 1) as m:
        m.start_runner("r1")
        assert within(30, lambda: m.api("r1") in m.loads("n1"))
        assert within(10, lambda: m.call("n1", "/v1/pool")[1].get("missing_runners") == [])
        m.pause("r1")
        assert m.call("n1", "/v1/pool")[1]["missing_runners"] == [m.api("r1")]
