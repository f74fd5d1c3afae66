"""An edit of a removed model's entry is not made in the model that now has its name."""

import time

import pytest
from support.model_servers import chats, model
from support.site import ACME, Site

from keelhaul.config.schema import Tenant

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def run(tmp_path, *, adds_a_server):
    with Site(tmp_path) as m:
        own, rented, more = m.add_server(), m.add_server(), m.add_server()
        small, pool = model("small", m.add_server()), model("large", rented, model="qwen")
        m.form(models=(small, pool))
        m.apply(
            models=(small, model("large", own, model="llama")),
            tenants=(Tenant("acme", models=("large",)),),
        )
        edited = model("large", rented, more, model="qwen") if adds_a_server else pool
        m.edit("n2", models=(small, edited))
        time.sleep(3)
        m.run_jobs(12, "SECRET", key=ACME, job={"timeout_s": 8})
        leaked = len(chats(rented, "SECRET") + chats(more, "SECRET"))
        assert not leaked, (
            f"{leaked} of acme's prompts went to the removed pool: {m.warnings('n1')}"
        )
        assert chats(own, "SECRET")


def test_an_edit_of_a_removed_model_moves_no_other(tmp_path):
    run(tmp_path, adds_a_server=True)


def test_control_with_no_edit(tmp_path):
    run(tmp_path, adds_a_server=False)
