"""While a server's return is left out, a file drains the others "unless none would remain"."""

import time

import pytest
from support.model_servers import model
from support.site import Site

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def status_after_a_swap(folder, *, adds_first):
    with Site(folder) as site:
        present, former = site.add_server(), site.add_server()
        site.form(["n1"], models=(model("m", present, former),))
        site.change(models=(model("m", present),))
        for draining in [()] * adds_first + [(present.url,)]:
            site.edit("n1", models=(model("m", present, former, draining=draining),))
            time.sleep(1)
        return site.run_job(job={"timeout_s": 5})["status"]


def test_a_later_reload_does_not_drain_the_last_server(tmp_path):
    assert status_after_a_swap(tmp_path, adds_first=True) == "completed", "no server is left"


def test_control_one_reload_adds_and_drains(tmp_path):
    assert status_after_a_swap(tmp_path, adds_first=False) == "completed"
