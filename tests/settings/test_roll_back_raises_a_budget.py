"""A node that goes back to 0.6.0 with its old file raises no budget."""

import time

import pytest
from support.model_servers import chats, model
from support.releases import release
from support.site import NODES, OPERATOR, Site

from keelhaul.config.schema import Cost
from keelhaul.local.processes import KEELHAUL

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def run(tmp_path, upgraded_to):
    old = release("0.6.0")
    with Site(tmp_path) as m:
        own, provider = m.add_server(), m.add_server()

        def models(budget):
            paid = model("hosted", provider, cost=Cost(3.0, 15.0), budget_per_day=budget)
            return model("small", own), paid

        def switch(node, command):
            m.stop(node)
            m.start(node, file=m.write(node, models=models(50.0)), command=command)
            m.wait_ready(*NODES)

        for node in NODES:
            m.start(node, file=m.write(node, models=models(50.0)), command=old)
        m.wait_ready(*NODES)
        for node in NODES:
            switch(node, upgraded_to)
        words = "--config", m.write("applied", models=models(0.0)), "--url", m.url("n1")
        assert m.run("apply", *words, "--key", OPERATOR.token, command=upgraded_to).returncode == 0
        m.edit(*NODES, models=models(0.0))
        switch("n3", old)
        time.sleep(3)
        m.run_jobs(8, job={"timeout_s": 5}, models=["hosted"], max_tokens=100)
        assert not chats(provider), f"{len(chats(provider))} paid requests on a budget of 0"


def test_a_roll_back_raises_no_budget(tmp_path):
    run(tmp_path, KEELHAUL)


def test_control_the_same_steps_on_0_6_0_alone(tmp_path):
    run(tmp_path, release("0.6.0"))
