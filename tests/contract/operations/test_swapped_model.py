"""A server that begins to answer as another model stays refused until the operator reloads."""

import zlib

import pytest
from support.machines import Machines
from support.scripted_server import DONE, event, streamed
from support.waiting import within

from keelhaul.config.schema import Cluster, Model

NODES = ["n1", "n2", "n3"]


class Pool:
    """Each server gives its model id as its text too."""

    def __init__(self, machines, servers):
        self.machines, self.ids = machines, ["big"] * servers
        self.urls = [machines.add_server(self._answer(n)).url for n in range(servers)]
        self.pause_s = self._rounds = 0

    def _answer(self, number):
        def answer(_):
            name = self.ids[number]
            choices = {"delta": {"content": name}}, {"delta": {}, "finish_reason": "stop"}
            events = [event({"model": name, "choices": [choice]}) for choice in choices]
            head, text, *rest = streamed(*events, DONE)
            return [0.2, head, text, self.pause_s or 0.001, *rest]

        return answer

    def authors(self, **fields):
        self._rounds += 1
        jobs = self.machines.completed("n1", 40, f"round-{self._rounds}", **fields)
        return {job["output"] for job in jobs.values()}

    def swap_one(self):
        assert self.authors() == {"big"}
        self.ids[0] = "tiny"
        assert self.authors() == {"big"}

    def is_named(self):
        return any("now answer as 'tiny'" in each for each in self.machines.warnings("n1"))


@pytest.fixture
def machines(tmp_path):
    with Machines(tmp_path) as started:
        yield started


def start(machines, nodes, model, **settings):
    machines.start(*nodes, file=machines.file(nodes, models=(model,), **settings))
    machines.wait_ready(*nodes)


@pytest.mark.parametrize("count", [1, 3])
def test_through_restarts_and_crashes_until_a_reload(machines, count):
    pool, nodes = Pool(machines, 3), NODES[:count]
    start(machines, nodes, Model("large", tuple(pool.urls)))
    pool.swap_one()
    machines.kill(*nodes)
    machines.start(*nodes)
    machines.wait_ready(*nodes)
    assert pool.authors() == {"big"}
    for node in nodes:
        assert machines.stop(node) == [0]
        machines.start(node)
        machines.wait_ready(*nodes)
    assert pool.authors() == {"big"}
    assert within(10, pool.is_named)

    machines.reload(nodes[-1])
    assert within(30, lambda: pool.authors() == {"big", "tiny"})
    assert within(10, lambda: not pool.is_named())


def test_for_background_jobs_and_new_runners(machines):
    pool = Pool(machines, 3)
    start(machines, NODES, Model("large", tuple(pool.urls)))
    pool.swap_one()
    assert pool.authors(priority="background") == {"big"}
    machines.start_runner("r1")
    machines.wait_ready("r1")

    def runner_has_worked():
        assert pool.authors() == pool.authors(priority="background") == {"big"}
        return (
            machines.loads("n1")
            .get(machines.api("r1"), {})
            .get("counters", {})
            .get("output_tokens_used")
        )

    assert within(30, runner_has_worked)


def test_after_a_restore(machines, tmp_path):
    pool = Pool(machines, 3)
    start(machines, ["n1"], Model("large", tuple(pool.urls)))
    pool.swap_one()
    backup, folder = tmp_path / "backup", tmp_path / "restored"
    assert machines.run("backup", "--data", machines.folder("n1"), "--to", backup).returncode == 0
    machines.kill("n1")
    assert machines.run("restore", "--from", backup, "--data", folder).returncode == 0
    assert machines.run("recover", "--data", folder).returncode == 0
    machines.start("n1", data=folder)
    machines.wait_ready("n1")
    assert pool.authors() == {"big"}


def test_when_a_change_of_servers_moves_it_to_another_workers_partition(machines, tmp_path):
    pool, listed = Pool(machines, 12), tmp_path / "servers.txt"

    def serve(urls):
        listed.write_text("\n".join(urls))
        assert within(
            15,
            lambda: {s["url"] for s in machines.call("n1", "/v1/pool")[1]["servers"]} == set(urls),
        )

    # Partitions take the servers in the order of their hashes.
    order = sorted(pool.urls, key=lambda url: zlib.crc32(url.encode()))
    moved = order[5]
    listed.write_text("\n".join(order[:6]))
    cluster = Cluster(workers=2, partitions=2)
    start(machines, ["n1"], Model("large", servers_file=str(listed), slots=1), cluster=cluster)
    assert pool.authors() == pool.authors() == {"big"}
    pool.ids[pool.urls.index(moved)] = "tiny"
    serve(order[5:])
    assert pool.authors() == pool.authors() == {"big"}
    assert within(10, pool.is_named)


def test_a_live_chat_is_sent_none_of_its_text(machines):
    pool = Pool(machines, 2)
    start(machines, ["n1"], Model("large", tuple(pool.urls)))
    assert pool.authors() == {"big"}
    pool.ids[0], pool.pause_s = "tiny", 0.3
    chat = {"model": "auto", "stream": True, "messages": [{"role": "user", "content": "Who?"}]}
    for _ in range(12):
        status, text = machines.call("n1", "/v1/chat/completions", chat)
        assert status == 200 and '"big"' in text and "[DONE]" in text and "tiny" not in text
    assert within(10, pool.is_named)
