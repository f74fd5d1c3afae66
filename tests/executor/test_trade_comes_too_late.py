"""A step waits for its trade. "Each allowed server is tried once" (routing.md, Attempts)."""

import time

import pytest
from support.job_calls import ended
from support.machines import machines_in
from support.model_servers import refusal, said
from support.scripted_server import answering

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

STEP = {"instruction": "Grade it in JSON.", "response_format": {"type": "json_object"}}


def run(folder, runners, how, servers=6, slots=2):
    """An essay is turned down by all servers but the last one that it reaches."""
    tried = {}

    def server(number):
        def answer(body):
            if "Essay" not in said(body):
                return answering("Fine.")
            seen = tried.setdefault(int(said(body).split("Essay ")[1].split(".")[0]), [])
            seen.append(number)
            if len(set(seen)) == servers:
                return answering('{"grade": 7}')
            if how == "slow":
                return [1.0, *answering("Seven out of ten.")]
            return refusal(400, "Bad request.")

        return answer

    fields = {"slots": slots, "side_requests": False, "context_tokens": 100_000}
    pool = {"only": ([server(n) for n in range(servers)], fields)}
    with machines_in(folder, 3, pool=pool, runners=runners) as m:
        time.sleep(3)
        jobs = []
        for n in range(8):
            m.completed("n1", 40, f"plain{n}")
            jobs.append(ended(m, m.submit("n1", f"Essay {n}.", steps=[STEP])))
        failed = {n: tried[n] for n, job in enumerate(jobs) if job["status"] != "completed"}
        assert not failed, f"by essay, the servers that were tried: {failed}"


def test_after_outputs_that_take_a_second(tmp_path):
    run(tmp_path, 3, "slow")


def test_control_slow_with_no_runners(tmp_path):
    run(tmp_path, 0, "slow")


def test_servers_that_reject_at_once(tmp_path):
    run(tmp_path, 3, "fast")


def test_control_at_once_with_no_runners(tmp_path):
    run(tmp_path, 0, "fast")
