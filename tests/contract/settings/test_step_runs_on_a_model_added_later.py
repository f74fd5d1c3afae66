"""Promise (docs/configuration.md, "Renaming, upgrading and removing a model"): a step with `models`
"may use exactly the models that those allowed when it was accepted, and never one that was added
later". A change of `name`, `model` or `servers` alone keeps a model; "any other change of those
three fields counts as a removal". A step's `models` are the only ones that may see its text.
"""

import time

import pytest
from support.model_servers import chats
from support.site import ACME, Site
from support.waiting import within

from keelhaul.config.schema import Model

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def remove_a_model_and_add_another(tmp_path, hosted_id):
    with Site(tmp_path) as site:
        own, provider = site.add_server(), site.add_server()
        small = Model("small", (site.add_server().url,))
        site.form(models=(small, Model("on-premises", (own.url,), model="llama-70b")))
        steps = [{"models": ["on-premises"], "instruction": f"Think {s} s."} for s in (8, 0)]
        status, job = site.send("CONFIDENTIAL", ACME, steps=steps)
        assert status == 202 and within(10, lambda: chats(own))

        site.change(models=(small,))
        hosted = Model("hosted", (provider.url,), model=hosted_id, api_key="their-key")
        site.change(models=(small, hosted))
        time.sleep(15)
        ran_on = [
            step.get("model") for step in site.call("n1", f"/v1/jobs/{job['id']}")[1]["steps"]
        ]
        seen = len(chats(provider, "CONFIDENTIAL"))
        assert not seen, (
            f"expected steps with models = ['on-premises'] to reach no other model, but the "
            f"provider got {seen} request, and the steps ran on {ran_on}"
        )


def test_a_step_does_not_run_on_another_name_at_other_servers(tmp_path):
    remove_a_model_and_add_another(tmp_path, "llama-70b")


def test_control_with_another_model_id(tmp_path):
    remove_a_model_and_add_another(tmp_path, "their-llama")
