"""Promise (docs/paid-models.md): "An old file cannot raise spending. Only `keelhaul apply` removes
a `cost`", and a paid model costs at most its `budget_per_day` in any 24 hours.

The old file lists the hosted model with no `cost`, as every file from 0.5.0 does.
"""

import time

from msgspec.structs import replace
from support.model_servers import chats
from support.site import Site

from keelhaul.config.schema import Cost, Model

BUDGET, PRICE_OF_A_REQUEST = 3.0, 0.2


def put_the_oldest_file_back(tmp_path, *, was_removed):
    with Site(tmp_path) as site:
        provider = site.add_server()
        small = Model("small", (site.add_server().url,))
        unpriced = Model("hosted", (provider.url,), model="their-id", api_key="their-key")
        paid = replace(unpriced, cost=Cost(1000.0, 1000.0), budget_per_day=BUDGET)

        def ask_for_hosted(count):
            for number in range(count):
                status, job = site.send(f"Question {number}.", step={"models": ["hosted"]})
                if status == 202:
                    site.call("n1", f"/v1/jobs/{job['id']}?wait=1")

        site.form(models=(small, unpriced))
        site.change(models=(small, paid))
        ask_for_hosted(30)
        assert 0 < len(chats(provider)) * PRICE_OF_A_REQUEST <= BUDGET
        if was_removed:
            site.change(models=(small,))

        site.edit(*site.nodes, models=(small, unpriced))
        time.sleep(5)
        ask_for_hosted(60)
        billed = round(len(chats(provider)) * PRICE_OF_A_REQUEST, 1)
        assert billed <= BUDGET, (
            f"expected a bill of at most {BUDGET}, got {billed}; warnings: {site.warnings('n1')}"
        )


def test_an_old_file_does_not_bring_a_paid_model_back_with_no_budget(tmp_path):
    put_the_oldest_file_back(tmp_path, was_removed=True)


def test_control_while_the_paid_model_is_still_there(tmp_path):
    put_the_oldest_file_back(tmp_path, was_removed=False)
