"""A step that crashes servers costs about four at most, and takes no server from others."""

import time
from functools import partial

import pytest
from support.job_calls import accept, ended
from support.machines import Machines
from support.scripted_server import RESET, ScriptedServer, answering, reply

from keelhaul.config.schema import Model

pytestmark = [pytest.mark.heavy, pytest.mark.idle]
SERVERS = 16


def serve(m, script):
    server = m.background.run(ScriptedServer(script).__aenter__())
    m._stack.callback(lambda: m.background.run(server.__aexit__()))
    return server.url


def check(folder, steps):
    dead = set()

    def script(number, request):
        if number not in dead and request.body and "POISON" in str(request.body["messages"]):
            yield 0.2  # It dies as it reads the prompt.
            dead.add(number)
        if number in dead:
            yield RESET
        else:
            yield from answering("OK") if request.body else reply(200, {"data": []})

    with Machines(folder) as m:
        m.models = (Model("only", tuple(serve(m, partial(script, n)) for n in range(SERVERS))),)
        m.start("n1", file=m.file(["n1"]))
        m.wait_ready("n1")
        time.sleep(2)
        m.completed("n1", 30, tenant="sound")
        ended(m, accept(m, steps, "POISON", tenant="unlucky", timeout_s=20)["id"])
        other = ended(m, accept(m, [{"instruction": "Answer."}], tenant="sound")["id"], wait_s=5)
        assert len(dead) <= 5, (
            f"it cost {len(dead)} of {SERVERS}. The next job is {other['status']}"
        )


@pytest.mark.parametrize("items", [4, 16])
def test_a_step_with_items_costs_about_four_servers(tmp_path, items):
    check(tmp_path, [{"instruction": "Review.", "for_each": {"items": list(range(items))}}])


def test_parallel_steps_cost_about_four_servers(tmp_path):
    check(tmp_path, [{"instruction": f"Review {n}.", "needs": []} for n in range(4)])


def test_control_a_chain(tmp_path):
    check(tmp_path, [{"instruction": f"Review {n}."} for n in range(4)])
