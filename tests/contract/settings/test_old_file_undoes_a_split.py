"""An old file does not merge a limited model's servers into a model without those limits."""

import time

import pytest
from support.model_servers import chats, model
from support.site import ACME, Site

from keelhaul.config.schema import Cost, Tenant

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

LIMITS = {
    "budget": ({"cost": Cost(3.0, 15.0), "budget_per_day": 0.0}, ()),
    "listed_only": ({"listed_only": True}, ()),
    "tenant": ({}, (Tenant("acme", models=("general",)),)),
}


def run(tmp_path, limit, *, puts_back):
    fields, tenants = LIMITS[limit]
    with Site(tmp_path) as m:
        own, provider = m.add_server(), m.add_server()
        old = {"models": (model("general", own, provider, model="llama"),)}
        split = (
            model("general", own, model="llama"),
            model("hosted", provider, model="llama", **fields),
        )
        new = {"models": split, "tenants": tenants}
        m.form(**old)
        m.change(**new)
        m.edit("n2", **(old if puts_back else new))
        time.sleep(3)
        m.run_jobs(24, "SECRET Think 0.3 s.", key=ACME, job={"timeout_s": 8})
        leaked = len(chats(provider, "SECRET"))
        assert not leaked, f"{leaked} prompts went to the provider: {m.warnings('n1')}"


@pytest.mark.parametrize("limit", LIMITS)
def test_servers_keep_the_limits_of_the_model_that_a_reload_removes(tmp_path, limit):
    run(tmp_path, limit, puts_back=True)


@pytest.mark.parametrize("limit", LIMITS)
def test_control_with_the_current_file(tmp_path, limit):
    run(tmp_path, limit, puts_back=False)
