"""Promise (docs/paid-models.md): "An old file cannot raise spending." Only `keelhaul apply` "goes
back to a higher budget".

The paid model is switched to the provider's copy of the weights that the own servers run, and gets
a lower budget. Then the earlier file is put back on one node.
"""

import time

from msgspec.structs import replace
from support.model_servers import chats
from support.site import Site

from keelhaul.config.schema import Cost, Model

BUDGET, PRICE_OF_A_REQUEST = 3.0, 0.2


def put_the_earlier_file_back(tmp_path, new_id):
    with Site(tmp_path) as site:
        provider = site.add_server()
        own = Model("own", (site.add_server().url,), model="llama-70b")
        hosted = Model("hosted", (provider.url,), "gpt", cost=Cost(1e3, 1e3), budget_per_day=500.0)
        site.form(models=(own, hosted))
        site.change(models=(own, replace(hosted, model=new_id, budget_per_day=BUDGET)))

        site.edit("n2", models=(own, hosted))
        time.sleep(5)
        for number in range(60):
            status, job = site.send(f"Question {number}.", step={"models": ["hosted"]})
            if status == 202:
                site.call("n1", f"/v1/jobs/{job['id']}?wait=1")
        billed = round(len(chats(provider)) * PRICE_OF_A_REQUEST, 1)
        in_force = site.call("n1", "/v1/status")[1]["models"][1]["budget_per_day"]
        assert billed <= BUDGET, (
            f"expected a bill of at most {BUDGET}, got {billed}, with a budget of "
            f"{in_force} in force"
        )


def test_an_old_file_does_not_bring_a_higher_budget_back(tmp_path):
    put_the_earlier_file_back(tmp_path, "llama-70b")


def test_control_with_a_model_id_that_no_other_entry_has(tmp_path):
    put_the_earlier_file_back(tmp_path, "their-llama")
