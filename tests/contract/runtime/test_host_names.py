"""Names that get no answer, or have no address, beside others that resolve."""

import time
from urllib.parse import urlsplit

import pytest
from support.machines import Machines
from support.preload import compiled
from support.waiting import within

from keelhaul.config.schema import Cluster, Key, Model

NODES = ["n1", "n2", "n3"]


class Resolver:
    def __init__(self, folder):
        self._hosts = folder / "hosts"
        self.env = {
            "LD_PRELOAD": str(compiled("resolver", folder)),
            "RESOLVER_HOSTS": str(self._hosts),
        }

    def answer(self, **addresses):
        """Each name, with ".test" added, has this address. Any other gets no answer."""
        draft = self._hosts.with_suffix(".new")
        draft.write_text("".join(f"{name}.test {at}\n" for name, at in addresses.items()))
        draft.replace(self._hosts)


def by_name(server, name):
    return f"http://{name}.test:{urlsplit(server.url).port}/v1"


@pytest.mark.heavy
def test_a_dead_nodes_silent_name_holds_up_neither_peers_nor_servers(tmp_path):
    cluster = Cluster("a-secret-of-enough-length", workers=1)
    with Machines(tmp_path, cluster=cluster, keys=(Key("operator"),)) as m:
        m.token = "operator"
        resolver, hosts = Resolver(tmp_path), {node: m.host(node) for node in NODES}
        resolver.answer(**hosts, server="127.0.0.1")
        file = m.file(NODES, models=(Model("only", (by_name(m.servers["only"], "server"),)),))
        text = file.read_text()
        for node in NODES:
            text = text.replace(m.peer(node), m.peer(node).replace(hosts[node], f"{node}.test"))
        file.write_text(text)
        m.start(*NODES, env=resolver.env)
        m.wait_ready(*NODES)
        m.completed("n1", 1)

        m.kill("n3")
        resolver.answer(n1=hosts["n1"], n2=hosts["n2"], server="127.0.0.1")
        # A server's address is kept for 30 s, and a pause this long closes every link.
        time.sleep(28)
        m.pause("n2")
        time.sleep(5)
        m.resume("n2")
        m.wait_ready("n1", "n2", timeout_s=20)
        m.completed("n1", 1, "later", timeout_s=10)


def test_a_silent_name_server_delays_neither_a_servers_file_nor_the_exit(tmp_path):
    with Machines(tmp_path) as m:
        resolver, names, listed = Resolver(tmp_path), list("abcd"), tmp_path / "servers"
        resolver.answer(**dict.fromkeys(names, "127.0.0.1"))
        listed.write_text("")
        models = [Model(name, servers_dns=by_name(m.add_server(), name)) for name in names]
        file = m.file(["n1"], models=(*models, Model("last", servers_file=str(listed))))
        m.start("n1", file=file, env=resolver.env)
        m.wait_ready("n1")
        m.completed("n1", 1)

        resolver.answer()
        time.sleep(3)
        listed.write_text(url := m.servers["only"].url)
        assert within(15, lambda: url in str(m.call("n1", "/v1/pool")[1]))
        began = time.monotonic()
        assert m.stop("n1") == [0]
        assert time.monotonic() - began < 25


def test_an_address_moves_on_from_a_model_that_was_scaled_to_zero(tmp_path):
    with Machines(tmp_path) as m:
        resolver, server = Resolver(tmp_path), m.servers["only"]
        resolver.answer(small="127.0.0.1", large="none")
        models = [Model(name, servers_dns=by_name(server, name)) for name in ("small", "large")]
        m.start("n1", file=m.file(["n1"], models=tuple(models)), env=resolver.env)
        m.wait_ready("n1")
        assert m.completed("n1", 1)["job-0"]["steps"][0]["model"] == "small"

        resolver.answer(small="none", large="127.0.0.1")

        def models_with_servers():
            return [each["model"] for each in m.call("n1", "/v1/pool")[1].get("servers", ())]

        assert within(10, lambda: models_with_servers() == ["large"])
        job = {"input": "Hello.", "steps": [{"min_model": "large"}], "timeout_s": 12}
        job_id = m.call("n1", "/v1/jobs", job)[1]["id"]
        assert m.call("n1", f"/v1/jobs/{job_id}?wait=14")[1]["status"] == "completed"
