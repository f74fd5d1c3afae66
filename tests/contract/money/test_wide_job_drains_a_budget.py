"""A provider whose failures count in full "gets one trial at a time" (paid-models.md, J91)."""

import itertools
import time

import pytest
from support.model_servers import PAID, answer, model, refusal
from support.site import Site
from support.waiting import within

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def story(folder, outage_s, *, is_wide, answers=8, follows_another=False):
    numbers, failed_at = itertools.count(), []

    def provider(body):
        is_early = not failed_at or time.monotonic() - failed_at[0] < outage_s
        if next(numbers) >= answers and is_early:
            failed_at.append(time.monotonic())
            return [0.05, *refusal(500, "Internal error.")]
        return answer("m", "A sound answer.")

    with Site(folder) as site:
        site.form(["n1"], models=(model("m", site.add_server(provider), slots=8, **PAID),))
        time.sleep(2)
        if follows_another:
            site.submit("n1")
            assert within(5, lambda: failed_at)
            time.sleep(0.2)
        if is_wide:
            items = {"items": [f"Item {n}." for n in range(100)]}
            jobs = [site.run_job(job={"timeout_s": 50}, for_each=items)]
        else:
            jobs = site.run_jobs(100, at_once=100, job={"timeout_s": 50})
        spent, later = site.spent("m"), site.run_job(max_tokens=4000, job={"timeout_s": 10})
        seen = spent, len(failed_at), jobs[-1]["error"], later["status"], later["error"]
        assert spent < PAID["budget_per_day"] / 5, seen
        if is_wide:
            assert jobs[0]["status"] == later["status"] == "completed", seen


def test_15_s_of_500s_under_one_job_of_100_items(tmp_path):
    story(tmp_path, 15, is_wide=True)


def test_the_outage_begins_before_the_jobs_first_answer(tmp_path):
    story(tmp_path, 5, is_wide=True, answers=0)


def test_another_job_meets_the_outage_first(tmp_path):
    story(tmp_path, 15, is_wide=True, answers=0, follows_another=True)


@pytest.mark.control
def test_control_under_100_jobs_of_one_step(tmp_path):
    story(tmp_path, 15, is_wide=False)
