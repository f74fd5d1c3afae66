"""A sound wide job outlasts 20 s in which a provider that has answered it gives 500 to everyone."""

import itertools
import time

import pytest
from support.model_servers import PAID, model, refusal, taking
from support.site import Site

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def story(folder, outage_s, **fields):
    numbers, failed_at = itertools.count(), []

    def answer(body):
        if next(numbers) >= 8 and (not failed_at or time.monotonic() - failed_at[0] < outage_s):
            failed_at.append(time.monotonic())
            return refusal(500, "Internal error.")
        return taking(0.3)

    with Site(folder) as site:
        site.nodes = ["n1"]
        file = site.write("n1", models=(model("m", site.add_server(answer), slots=4, **fields),))
        site.start("n1", file=file)
        site.wait_ready("n1")
        time.sleep(2)
        items = {"items": [f"Item {n}." for n in range(30)]}
        job = site.run_job(job={"timeout_s": 60}, for_each=items, max_tokens=100)
        lasted_s = failed_at[-1] - failed_at[0]
        assert job["status"] == "completed", (job["error"], len(failed_at), lasted_s)


def test_a_paid_model_is_out_for_20_s(tmp_path):
    story(tmp_path, 20, **PAID)


@pytest.mark.control
def test_control_it_is_out_for_1_s(tmp_path):
    story(tmp_path, 1, **PAID)


def test_a_free_model_is_out_for_20_s(tmp_path):
    story(tmp_path, 20)
