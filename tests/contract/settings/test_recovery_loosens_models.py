"""A recovery from an older backup keeps the limits that the node's file has on models."""

import time

import pytest
from support.model_servers import chats, model
from support.recovering import back_up, recover, restore
from support.site import ACME, Site

from keelhaul.config.schema import Cost

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

FIELDS = {
    "listed_only": {"listed_only": True},
    "paid": {"cost": Cost(3.0, 15.0), "budget_per_day": 0.0},
}


def run(tmp_path, change, *, is_backup_older):
    with Site(tmp_path) as m:
        own, provider = m.add_server(), m.add_server()
        small = model("small", own, slots=2)
        m.form(["n1"], models=(small, model("hosted", provider)))
        now = (
            (small,)
            if change == "removed"
            else (small, model("hosted", provider, **FIELDS[change]))
        )
        if is_backup_older:
            back_up(m, "n1")
        m.change(models=now)
        if not is_backup_older:
            back_up(m, "n1")
        m.kill("n1")
        restore(m, "n1")
        recover(m, "n1", models=now)
        time.sleep(1)
        m.run_jobs(16, "SECRET Think 0.3 s.", key=ACME)
        leaked = len(chats(provider, "SECRET"))
        assert not leaked, f"{leaked} prompts went to the model that was {change}"


@pytest.mark.parametrize("change", ["removed", *FIELDS])
def test_a_recovery_keeps_the_files_limits_on_models(tmp_path, change):
    run(tmp_path, change, is_backup_older=True)


@pytest.mark.parametrize("change", ["removed", *FIELDS])
def test_control_with_a_later_backup(tmp_path, change):
    run(tmp_path, change, is_backup_older=False)
